# An ended job pardoned a meter that missed whole nodes

**Found by** an independent test of [the rule for pardons](wrong-pardons.md), by a model.

**How it showed.** A meter lost the input of 16 of 64 nodes, and was caught. Those then drew less and the others got their watts. It was pardoned, and the feed stayed at 197 kW of 190 kW.

**Cause.** The rule takes a meter to read one share of all loads. Watts that move to the inputs which it still has raise its reading, while the nodes' sum stays.

**Fix.** The catch keeps what the meter had shown of the other loads until then. A pardon needs the rule and that much again. This figure can only prevent a pardon, so an old fault in it does no harm.

**Cost.** A repair does not show if the other loads have fallen since the fault, by more than the file's errors.

**Still open.** The figure does not help if the other loads have risen by what the missed nodes still draw, or if no reader saw the meter well (`ended-job-pardons-a-meter-never-seen-well`).
The reader has only the nodes' sum, and by that such a move reads just like a repair. A sound bound needs the sum of each node's rises, which the roots do not keep. The other way is to leave every pardon to an operator.

**Tests.** `TestAMeterThatMissesSomeNodesGainsNothingWhenTheirJobEnds`; script `ended-job-pardons-a-lost-input`.
