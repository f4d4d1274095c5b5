# A takeover left a second unmeasured

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A manager that was killed at the turn of a second cost `power` and `limit show` that second, although every sensor worked (`takeover-leaves-power-unmeasured`).

**Cause.** Under each new fence an agent forgot the seconds that it had reported, so that two enclaves could not count them. A dead manager may not have passed them on.

**Fix.** A call says when the node joined its enclave. The agent forgets its seconds only if that has changed. The roots already keep the fuller of two managers' sums for one enclave.
With an agent or a manager of 0.4.0, the second is still lost.

**Test.** `TestSecondsAreToldAgainAfterATakeoverButNotAfterAMove`.
