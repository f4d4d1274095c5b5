# The first entry after a long outage held up the heartbeats

**Found by** an independent reading of the roots' code, by a model.

**How it showed.** With a daily limit that has a ramp, applying it took 220 ms after a week's outage, and 1.7 s after a year's. Followers wait 160 ms.

**Cause.** The entry works out the ceiling's past since the last one, and `Effort` left that out. So it was done on the loop.

**Fix.** `Effort` counts that time.

**Test.** `TestTheFirstEntryAfterALongOutageIsLongWork`.
