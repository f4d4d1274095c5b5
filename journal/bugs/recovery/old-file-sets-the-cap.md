# A cluster file from long ago set the cap

**Cause.** `--create` on machines with no trace of an earlier cluster took the file's cap, which may have been lowered since.

**Fix.** The file's cap counts only within a day of `init`. [Same histories](../../same-histories.md) says why no more is possible.

**Tests.** `TestOnlyAFreshFileOrAnOperatorNamesTheFirstCap` and `old-file-sets-the-cap`.
