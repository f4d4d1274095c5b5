# Roots rebuilt on their first day took the file's cap

**Found by** independent tests of recovery, by a model (`rebuild-with-no-caches-raises-cap`, `rebuild-with-new-keys-raises-cap`). After a lowering to 100 kW, rebuilt roots leased 190.

**Cause.** The cluster file's cap was trusted for a day after `init`.

**Fix.** No file sets the cap, except in the lab. See [the choice](../../same-histories.md#the-safer-answers-became-the-defaults).

**Cost.** A first start needs `--cap` or `cap set`.

**Test.** `TestOnlyAnOperatorNamesTheFirstCap`. Both scripts are unchanged.
