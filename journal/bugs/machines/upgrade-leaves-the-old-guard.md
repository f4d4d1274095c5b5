# An old guard passed a node with an idle part

**Found by** an independent test of upgrades, by a model.

**How it showed.** A guard runs until its node boots, so one of 0.5.0 outlived two upgrades. `node test` then passed its node in full, though one GPU was idle.

**Cause.** That guard does not say whether a part is idle, and the agent took its silence for a no.

**Fix.** The agent takes a part for idle unless the guard says otherwise. Refusing such a guard would have sent a running node to its floor in an upgrade that follows the manual.

**Cost.** Such a node passes only `partly` until its guard is restarted.

**Tests.** `TestAPartCountsAsIdleUnlessTheGuardSaysOtherwise`; script `upgrade-leaves-the-old-guard`.
