# A site lent a hall the watts that silent nodes held within its base

**Found by** an independent test of halls, by a model (`silent-nodes-borrow-twice`). A high job in the other hall lost 37 kW to a low one.

**Cause.** The hall counted its stuck watts from the floors, and the site counts from the base.

**Fix.** The hall takes off what the base leaves above the floors.

**Test.** `TestSiteLendsNothingForWattsThatAreHeldWithinABase`.
