# The leader read an enclave's members while an entry changed them

**Found by** a sweep of 100,000 seeds, and then on real processes by an independent test of sites, by a model (`leader-crashes-as-many-nodes-leave`). At 40,960 nodes the leader died of a nil pointer, with no fault.

**Cause.** While a long entry is applied on another goroutine, the books renew leases from a copy of each enclave. The copy was shallow, so it shared the list of members. An offer says whether any member has a hold, and looked that up if the roster had changed since the last offer.

**Fix.** The copy now has only the four values that detached books read, and no list or pointer of the state's. The longest hold is worked out before it is made.

**Elsewhere.** I read all that the renewer calls. It reaches the state only through the books, whose pointer to it is nil meanwhile. A snapshot is also encoded beside later entries, so the test does that too, and the race detector finds nothing there.

**Test.** `TestNothingReadsTheStateWhileManyNodesLeaveIt`, with 8,192 nodes and a real second goroutine. The race detector fails it without the fix.
