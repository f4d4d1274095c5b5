# The queue after a run in another hall was billed

**Found by** an independent test of the fixes to bills, by a model. A job paid 76 node-seconds for 26.

**Cause.** [An earlier fix](job-shrunk-out-of-hall-pays-on.md) cut only that run's own time.

**Fix.** Its end again cuts the time until the job's next start.

**Test.** `TestARunElsewhereEndsTheJobButTakesNothingFromARunThatBeganWithIt`; on real processes `run-in-other-hall-bills-the-queue`.
