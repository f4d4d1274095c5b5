# A meter under its own nodes was believed

**Who found it.** An independent test of meters, by a model.

**How it showed.** A meter lost an input and read 78% of the truth. The feed stayed at 114% of the cap.

**Cause.** It was believed down to 90% of the nodes' draw, whatever its stated errors were. One that was doubted was believed again as soon as the nodes drew less.

**Fix.** A reading is dropped if it leaves the other loads less than nothing, with the file's errors and the sensors' blur. Two such in a row, or a window below zero, drop all that the meter has said. It then stays in doubt until it reads more than it would with that fault. The reading before a bad one is taken back, and the newest reading lowers no bound by more than its noise.

**Test.** `TestAMeterThatLosesAnInputIsDoubtedUntilItIsMended`, `TestACheckRefusesAMeterJustUnderItsNodes`, and `meter-under-its-nodes-is-believed`.

**Cost.** A file whose `error`, `node_error` or `overhead` is untrue may now have its meter doubted. A mended meter counts after about 10 s.
