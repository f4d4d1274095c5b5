# Rolled-back roots and a removed one leased an old cap

**Found by** an independent test of recovery, by a model (`rollback-with-no-caches-raises-cap`). The nodes had 198 kW after a lowering to 150.

**Cause.** To a manager with no cache, those three look like the cluster after a power cut.

**Fix.** Roots that have all rebooted take no manager until a cache or an operator vouches for them. See [the choice](../../same-histories.md#the-safer-answers-became-the-defaults).

**Cost.** A power cut in which every cache is lost needs `confirm`.

**Test.** `TestRebootedRootsTakeNoManagerUntilACacheOrAnOperatorVouches`. The script is unchanged. `four-roots-outlast-a-power-cut` now keeps the caches, which name no saved change and so do not expose its rollback.
