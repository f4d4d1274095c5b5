# `node on` was not charged for the jobs that wait for nodes

**Found by** an independent reading of the roots' code, by a model.

**How it showed.** With 1,000 such jobs it took 7 ms and was charged as if it took microseconds, so hundreds at once could hold up the leader.

**Cause.** Each `node on` looks up the nodes of all those jobs.

**Fix.** They count as its work, in the queue and in the caller's rate.

**Test.** `TestSwitchingANodeOnIsChargedForTheJobsThatWaitForNodes`.
