# One address could use up everybody's sign-ins

**Found by** an independent test of access, by a model (`one-address-blocks-sign-in`).

**Cause.** The leader charged a step to the follower that passed it on.

**Fix.** The follower signs the caller's address, and the leader charges that.

**Test.** `TestOneAddressHasOneShareOfSignInsThroughAllRoots`.
