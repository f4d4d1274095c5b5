# A fallback that was not yet due counted as an excess

**Found by** an independent test of the proofs of limits, by a model (`early-fallback-counts-as-over`). When a meter went quiet, `limit show` gave a peak of 190 kW under 150 and 4 s over, though the draw never passed the limit.

**Cause.** The record took the loads from the ceiling, which makes room for a fallback about 10 s early.

**Fix.** The record counts a load at its last reading until its TTL ends. **Cost.** None.

**Test.** `TestAProofCountsAFallbackOnlyOnceItIsDue`.
