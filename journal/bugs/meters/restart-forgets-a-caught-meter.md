# A restarted reader believed a meter that had been caught

**Found by** a reading of the code, by a model.

**How it showed.** A meter read 86% of the truth, and was caught under its nodes. After their cut it read above them, so the next reader believed it, and the feed passed its cap.

**Cause.** The reader kept that only in memory. A restart was even the way to say that a meter was mended.

**Fix.** The reader keeps a file for each caught meter in its cache, and an operator removes that file to say so. Keeping it in the roots would also tell a reader on a new machine, but needs a stored field for each circuit and a new request to clear it.

**Cost.** A reader on a machine that ran none when the meter was caught still started with no doubt, until [the roots kept it too](new-reader-believes-a-caught-meter.md).

**Tests.** `TestACaughtMeterIsKnownToTheNextReaderUntilItsFileIsRemoved` and `TestTheNextReaderGoesOnDoubtingAMeterThatWasCaught`; script `restarted-reader-believes-a-caught-meter`.
