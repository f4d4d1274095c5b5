# Slow BMCs missed a limit's start

**Found by** an independent test of Redfish, by a model.

**Seen.** With a `write` of 10 s, 12 kW was drawn for about 6 s of a limit of 8 kW.

**Cause.** Limits were applied 8 s and `settle` early, whatever a write took.

**Fix.** The lead is `LoweringTime` of the longest write, in halls too.

**Cost.** With such devices, limits and fallbacks begin earlier by twice the excess of `write` over 2 s, and the shortest TTL grows likewise.

**Tests.** `TestALimitIsAppliedAsEarlyAsTheSlowestWriteNeeds`, and the script `slow-bmcs-miss-a-limits-start`.
