# A joining was enforced with floors above the base

**Found by** an independent test of halls, by a model (`join-with-floors-over-base`). Floors of 160 kW joined under a base of 100, and the site had 260 kW under 200.

**Cause.** Only the leases had to fit.

**Fix.** The joining waits until the floors fit too. It cannot be refused, since the cluster learns its base only afterwards. Both levels warn, and the site reserves the floors meanwhile.

**Test.** `TestAJoiningWaitsUntilTheFloorsFitTheBase`.
