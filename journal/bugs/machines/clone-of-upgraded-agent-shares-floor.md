# The clone of an upgraded agent shared its floor

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Clones of silent machines that had once run 0.4.0 on port 0 got no floor. The settings were 149.6 kW under an enforced 140 kW.

**Cause.** A note of 0.4.0 looked like one of a port that has been changed, which accounts for any port for good.

**Fix.** The two differ in their padding. After 0.4.0, a run on port 0 notes its port as a first run does.

**Cost.** If the roots never hear the first run after the upgrade, the next counts as a second machine.

**Tests.** `TestOnlyTheFirstRunAfterEachUpgradeAccountsForANewPort`; script `clone-of-upgraded-agent-shares-floor`.
