# A ramp, and a priority given at a start, were enforced once saved

**Found by** a reading of the code, by a model, and then shown in the simulator.

**How it showed.** `ramp set` was enforced while idle nodes still had all their spare watts, and could draw them at once. `job start --priority high` was enforced on nodes that no manager reached, though `job priority` waits for those.

**Cause.** Neither request was ever pending.

**Fix.** A ramp waits until the leader finds the committed ledger within what the ramp has allowed. An operator's start with a priority waits as `job priority` does. A scheduler's notices still wait for nothing.

The confirmations after a recovery, and `node on` of a node that is on with a paused agent, ask nothing of any node, and stay as they were.

**Tests.** `TestARampIsEnforcedOnceIdleNodesHaveGivenUpTheirSpareWatts` and `TestAPriorityThatAJobIsStartedWithByHandWaitsForItsNodes`, in the simulator.

**Cost.** `ramp set` takes as long as a cut. `job start --priority` exits 5 if one of the job's nodes is silent.
