# A stalling agent never ended its probation

**Found by** an independent test of the core, by a model.

**How it showed.** A mended device's agent stalled for 1.3 s in every 5. Its node stayed at its floor, and no cap was called enforced.

**Cause.** Each gap in the readings began the 5 s of a probation anew.

**Fix.** A gap that is shorter than a lease is left out of the 5 s, and the readings before it still count. The quarantine that follows keeps the range reserved anyway.

**Cost.** None.

**Tests.** `TestAProbationEndsThoughItsAgentKeepsStalling`; script `stalling-agent-never-ends-probation`.
