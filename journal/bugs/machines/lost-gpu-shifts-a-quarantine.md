# A lost GPU shifted a quarantine to another

**Found by** an independent test of real machines, by a model.

**How it showed.** The second GPU was caught. The first fell off the bus, the guard was restarted, and the third passed the test for the second.

**Cause.** The guard's file kept the caught parts by their places in the list.

**Fix.** It keeps them by name. A caught part that is missing lets no test pass until it is back or the machine boots.

**Cost.** The file of an older guard is not read, so every part of such a node must pass.

**Tests.** `TestATrialStaysWithItsPartWhenAnotherIsGone`, `TestAPartsTrialLastsUntilTheMachineBoots`; script `lost-gpu-shifts-a-quarantine`.
