# A stuck node with a narrow range passed for a failed sensor

**Found by** a reading of the code, by a model.

**Seen.** In a unit test, a node that drew over twice its highest setting was not called overdrawn, so nobody was cut for it. A `--part` range far under the part's own allows that.

**Cause.** The agent judged what is possible by the range alone.

**Fix.** Every guard reports what its parts can draw beyond the range, and the agent counts that in.

**Tests.** `TestAReadingThatThePartsCanDrawIsPossibleHoweverNarrowTheRange`.
