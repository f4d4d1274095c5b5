# A cluster that left while it was joining kept its own cap

**Found by** an independent test of halls, by a model (`leave-while-joining-keeps-cap`). The site reserved 100 kW for a cluster that stayed at 190.

**Cause.** The cluster had no base to go by. It said at once that it had left, and a site names no base to a hall that has left.

**Fix.** It says so only once it has been given a base and has settled, and [its cap follows that base](leaving-hall-misses-lower-base.md). Putting the base in the ticket was not chosen: a ticket can be old, and a wrong one would cut a cluster that the site never admitted.

**Cost.** A forced leaving before any base was named lowered nothing, until [a later fix](forced-leave-before-any-base.md).

**Test.** `TestALeavingHallsCapFollowsItsBase`.
