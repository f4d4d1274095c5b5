# A root that was back was still said not to listen

**Found by** reading the output of [a failed test](../lab/test-loses-two-disks-of-three.md), by a model.

**How it showed.** A change waited 10 s for a leader, and then said "root 1: nothing listens there". That can have been true only at its first try.

**Cause.** The client kept its latest failure, and a root's answer that it does not lead was none.

**Fix.** Such an answer replaces that root's silence.

**Test.** `TestARootThatIsBackIsNoLongerCalledSilent`.
