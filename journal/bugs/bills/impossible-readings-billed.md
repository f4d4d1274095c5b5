# Impossible readings were billed

**Found by** an independent test of the real programs, by a model.

**How it showed.** An ACPI meter said "unknown" for 3 s, and a job of 36 kJ was billed 12.9 MJ. A RAPL counter started again from 0, and one of 26 kJ was billed 280 kJ. A meter stuck at 0 W beside parts that drew 2.59 kW, and the job was billed 1 W. No bill showed a gap.

**Cause.** The guard believed any sample that came without an error. The agent had a test for impossible readings, but used it only for overdraws.

**Fix.** The guard judges every sample in `guard/doubts.go`, whatever its driver. A draw or a counter's step of over twice the hardware's peak counts as a failed sample, and so does a meter under three quarters of its parts' sum. The ACPI driver refuses 0 W and "unknown", since a meter may have no parts to be compared with. The agent bills no reading that it calls impossible. While a sensor fails, `status` names its node and the guard's log names the part. A bound inside the RAPL driver was rejected, as AMD's zones give no figure to bound by.

Under load, a job on a dead meter then still had 3 ms measured at 0 W. The agent counted a small correction of its dates as measured time, even inside a gap. It now stays part of the gap.

While a meter is dead the whole time is a gap, although the parts are measured. A meter that freezes at a likely value is still believed.

**Tests.** `TestASampleThatCannotBeTrueCountsAsAFailedOne`, `TestAJumpOfAnEnergyCounterIsNotBilled`, `TestAMeterWithNoReadingFails`, `TestADateThatMovesOnDuringAGapMeasuresNothing`, `TestASensorThatKeepsFailingIsReported`, `TestAReadingThatTheNodeCannotDrawIsAGap`; scripts `unknown-meter-reading-billed`, `dead-meter-hides-the-parts` and `restarted-counter-billed-as-a-wrap`.
