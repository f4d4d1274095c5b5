# A raised floor cut a job in lockstep nearly to its floors

**Found by** an independent test of reuse, by a model.

**How it showed.** A rack held 16 nodes at 2.5 kW, and their floors were raised to 2.4 kW. The job's other 48 fell to 1.4 kW (`lockstep-ignores-raised-floors`).

**Cause.** A pace was counted from each node's own floor. Previews made the same mistake.

**Fix.** Both count it from the node's lowest setting.

**Test:** `TestAPaceAllowsForRaisedFloors`, with the floors raised inside the rack and outside it.

**Cost.** The message is unchanged. While some of a job's managers are of 0.4.0, its pace can still be off by a raised floor, which breaks no limit.
