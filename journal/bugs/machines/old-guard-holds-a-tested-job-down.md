# An old guard held a tested job down

**Found by** an independent test of recent fixes, by a model.

**How it showed.** With a new agent and a guard of 0.6.0, `node test` was never decided, and held every job at an eighth of the range.

**Cause.** The new rule asked each part to follow its limit, and that guard tells of no parts.

**Fix.** Such a node is tested as a whole. The guard's word that a part is idle still makes the pass partial.

**Cost.** Until the guard is restarted, a sound part can follow for a stuck one whose load is just at its limit.

**Tests.** `TestANodeIsTestedAsAWholeIfItsGuardTellsOfNoParts`; script `old-guard-holds-a-tested-job-down`.
