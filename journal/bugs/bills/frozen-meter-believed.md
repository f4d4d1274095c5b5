# A meter that froze at a likely value was believed

**Found by** a model that read the code while it fixed other bugs. Jobs were billed its last reading, whatever the parts drew.

**Cause.** The guard [doubted a meter](impossible-readings-billed.md) only if it read far less than its parts.

**Fix.** A meter has also failed if it stays at the same watt while its parts hold two sums that differ by a tenth of its reading, each for 3 s beyond its lag. It counts again once it moves.

**Rejected.** Doubting any meter that stands still. A coarse one does so on a steady node.

**Cost.** That time is a gap. The first seconds are still billed, and so is a meter whose parts stay steady or have a failed sensor.

**Left open.** If only what the parts do not cover changes, such as the fans, the frozen reading is billed: 2.79 kW for 3.09 in `frozen-meter-misses-small-changes`.
No rule can mend that. Every sensor then reads just what it reads on a steady node with a sound meter, whose bill must have no gap.

**Test.** `TestAMeterThatStandsStillWhileItsPartsMoveHasFailed`.
