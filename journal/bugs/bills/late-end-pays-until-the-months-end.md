# A late end notice left a job paying until the month's end

**Found by** an independent test of the connectors, by a model.

**How it showed.** A job ended 20 s before midnight, and its notice came 3 s after. It paid for those 20 s.

**Cause.** The notice ended only the run that the cut had begun.

**Fix.** An end, a resize or a share that is dated before a cut also changes the run from before it.

**Tests.** `TestANoticeThatHasWaitedOverAMonthsEndEndsBothRuns`; on real processes `late-end-pays-until-the-months-end`.
