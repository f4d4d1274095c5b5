# A reader on a new machine believed a meter that another had caught

**Found by** an independent test of meters, by a model.

**How it showed.** A meter read 86% of the truth, and was caught under its nodes. After their cut, a reader on another machine believed it, and the feed passed its cap. `meter check` called it `ok`, and a circuit that was renamed lost the catch.

**Cause.** Only [a file on the reader's machine](restart-forgets-a-caught-meter.md) had the catch, under the meter's name.

**Fix.** A reader sends each catch with its load, and the roots keep it until a reader says that the meter is mended. Every reader and `meter check` hear of both. A meter with no record of its own takes over that of one with the same sources.

The word of a repair is kept too, with its time. Without it, a reader could not tell a repair from a restore that has lost the catch, and one that was down would bring its old catch back.

**Cost.** Fields of format 7. Until all roots are upgraded, only the files have a catch.

**Tests.** `TestAReaderOnANewMachineDoubtsAMeterThatAnotherCaught` and those beside it, `TestACatchEndsOnlyWithWordOfItsRepairOrWithItsLine`; script `new-reader-believes-a-caught-meter`.
