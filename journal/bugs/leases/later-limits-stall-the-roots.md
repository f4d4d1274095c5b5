# A hundred later limits stalled the roots of a large cluster

**Found by** an independent test at the system's limits, by a model (`later-limits-stall-the-roots`).

**How it showed.** With 100,000 nodes and 100 daily limits, twenty small `node on` made a lowering take 24.8 s, and the live nodes fell to their floors. Readings of loads did the same.

**Cause.** Each such request walked all nodes once or twice for every limit, on each root's own loop, and worked out every limit's calendar as often.

**Fix.** A request now makes those sums once, for all limits and circuits. A reading looks only at the lowest promised limit, and the leader skips the walk if all nodes with holds could not pass that.

**Test.** `TestARequestLooksAtTheHoldsOnceHoweverManyLimitsAreToCome`.
