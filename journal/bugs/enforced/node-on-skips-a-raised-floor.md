# `node on` was enforced with a floor unreserved

Found by a review of the checkers, by a model, in 3,000 of the simulator's seeds with holds. It was not shown on real processes.

**How it showed.** `node on` named a silent node whose floor had been raised, and was enforced at once (seed 400000001082, and about 1 in 230).

**Cause.** The [fix that puts such a raise off](../sharing/floor-of-hung-nodes-counts-twice.md) let `node on` pass it. The device still had its old floor, so no limit was passed.

**Fix.** `node on` makes room for the raise. Merely waiting for it would never end if the node is powered only after the command.

**Test.** `TestSwitchingAHungNodeOnReservesItsRaisedFloor`.

**Cost.** After `node on`, that raise counts twice until the node answers.
