# A phase on the processor pardoned stuck GPUs

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Four GPUs ignored their limits. After 20 s in which their job used only the processor, 5,580 W was drawn under an enforced 4,200 W.

**Cause.** One part that was held back passed the trial for the whole node.

**Fix.** The guard remembers each part that has passed its limit, until it has been held at it. No trial is passed while there is one.

At first any excess counted, so rounding marked sound parts, and seeds 480000001052 and 480000001129 broke `reuse`. It must now be 2%. A limit that only reads back too high brings no trial, since reading it shows when it is mended.

**Cost.** A trial lasts its full 5 minutes if the job leaves such a part idle. A restart of the guard forgets which parts they are.

**Tests.** `TestAPartThatPassedItsLimitIsUntestedUntilItIsHeldAtIt`, `TestADeviceIsOnTrialUntilItHoldsItsNodeBack`; script `cpu-phase-pardons-stuck-gpus`.
