# A job that was found late had too low a peak

**Found by** an independent test of bills, by a model. It showed 6 kW for 10, with no gap.

**Cause.** A count has four draws, however long it is.

**Fix.** The last minute is asked for in pieces, from one checkpoint to the next, as it would have been at the time. That covers a start that the next list finds.

**Cost.** Up to 30 questions in place of one.

**Left open.** Older time, and time that a restore has lost, still has four draws for each count.

**Test.** `TestAStartThatIsLearnedLateKeepsItsPeak`; on real processes `late-count-misses-peak`.
