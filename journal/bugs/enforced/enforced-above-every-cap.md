# The status gave an enforced figure above every cap

**Found by** a review of the state machine's random test, by a model.

**How it showed.** A floor was raised on a full machine, and the cap lowered while the floor waited. The figure for the most that nodes can be set to passed the old cap by the size of the raise.

**Cause.** It added the waiting floor to the leases that have to be cut before that floor is reserved.

**Fix.** A waiting floor counts only as far as the ceiling under which it was asked for has room.

**Tests.** `TestNoMoreIsPromisedThanTheEarlierCapHasRoomFor`. The random test now also fails if the figure rises above the cap by itself.
