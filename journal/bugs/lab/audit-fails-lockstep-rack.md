# The audit owed a job in lockstep watts that it had declined

**Found by** an independent test of reuse, by a model.

**How it showed.** A rack held a quarter of a job at 1.6 kW. The job had the hint, so its other nodes rightly got as little, and `reuse` broke throughout (`audit-fails-lockstep-rack`).

**Cause.** The ideal knew nothing of the hint.

**Fix.** For `reuse`, such a job demands no more than keeps pace with its lowest node in the same hall, plus the lead that managers give. The other jobs are owed the rest. The scores keep the old ideal.

A synchronous job also had one account for its two ideals, so seconds owed by either added up. It now has one for each. That was found by reading, and no run showed it.

**Test:** `TestAJobWithTheLockstepHintIsOwedOnlyItsPace`, which also shows that less than the pace is still owed.
