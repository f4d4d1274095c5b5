# A node that was watched while its hall left stayed so at the site

**Found by** an independent test of halls, by a model (`left-hall-stays-watched`). Every later cap of the site was only watched, though the node was enforced again.

**Cause.** The site keeps the last terms of a hall that has left.

**Fix.** As with [a device that disobeys](left-hall-disobeys-for-ever.md), the hall does not part while its cap does not hold every node. It has given its loan back by then, and `status` says what it waits for. Forgetting the node at the site was not chosen, since it may go on drawing what it likes.

**Cost.** A hall whose nodes stay watched leaves only with `--force`.

**Test.** `TestAHallDoesNotPartWhileANodeIsOnlyWatched`.
