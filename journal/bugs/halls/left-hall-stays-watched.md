# A node that was watched while its hall left stayed so at the site

**Found by** an independent test of halls, by a model (`left-hall-stays-watched`). Every later cap of the site was only watched, though the node was enforced again.

**Cause.** The site keeps the last terms of a hall that has left.

**Fix.** The leaving ends as before, but the cluster goes on reporting while the site has watched nodes on record. It stops when it is removed, joins a site, or gets a higher cap. Forgetting the node at the site was not chosen, since it may go on drawing what it likes. A first attempt made the leaving wait, and broke `watched-hall-said-enforced`: a hall that is only watched could not leave.

**Test.** `TestAHallThatHasLeftTellsWhenItsWatchedNodeIsCappedAgain` and `TestAClusterThatStillTellsOfWatchedNodesHasLeft`.
