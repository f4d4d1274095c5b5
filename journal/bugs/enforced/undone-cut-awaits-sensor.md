# A cut that a raise had undone waited for its sensor for good

**Found by** seed 1316, in which a higher floor was in its device within 0.3 s, and still not called enforced after 13 s.

**Cause.** A manager keeps each cut until a reading lies within it. To make room for the floor, a node was cut to 1,416 W and raised to 1,559 W a tenth of a second later,
so no reading was ever that low. A reading within the newest bound clears all cuts. But a meter kept climbing, and a sensor that gives means over a second is always behind.

**Fix.** A raise lifts the node's waiting cuts to its new bound, which is all that the ledger has freed. It does not while the floor is changing, as the bound may then count from the wrong floor.
The test is `TestACutThatARaiseHasUndoneDoesNotWaitForTheSensor`.
