# A grant that crossed a renewal put off the next

Found by the simulator's seed 9252499.

**How it showed.** A cut of 2 s cost a node its lease.

**Cause.** A cut of its setting crossed its renewal on the way. The agent took that grant for an answer that had been half a second in a queue, and spaced its reports by as much. Its acknowledgement overtook the renewal, which was dropped as old.
So the lease was nearly a second old when the network was cut.

**Fix.** If a grant names no newer report than the last one, and comes just after a renewal, that renewal is soon repeated.
A first fix also let news go sooner then. It took one run of `TestOthersMarginsDoNotStarveASmallJob` from 2,212 W to 2,149 W, under its bound of 2,200 W, and was dropped. The means of 24 runs were 2,190 W without it and 2,203 W with it, so that test passes by a narrow chance.

**Test.** `TestAGrantThatCrossesARenewalDoesNotPutOffTheNext`.

**Cost.** None that was seen.
