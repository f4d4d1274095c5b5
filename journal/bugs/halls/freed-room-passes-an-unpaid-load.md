# Freed room went to a hall that could pay its load, before one that could not

**Found by** seed 130000000067. It was never released.

**How it showed.** A site was already over its cap by a load that its hall could not pay. A cut freed some room, another hall's credit took that, and its nodes rose.

**Cause.** The division of credits puts such loads first. But room comes free a little at a time, and that went to the halls in the order of their names.

**Fix.** Only the room that no such load is owed goes to other credits.

**Test.** `TestRoomThatComesFreeGoesFirstToALoadThatItsHallCannotPay`.
