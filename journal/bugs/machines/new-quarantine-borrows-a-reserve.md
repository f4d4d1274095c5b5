# A new quarantine's test borrowed another's reserve

**Found by** mixed seeds 100000003232 and 100000003337, with "idle quarantines" forced on. The bounds and a stuck device's reserve passed the cap by about 220 W.

**Cause.** The ledger lets a node in quarantine rise within its own range, whatever is set aside for others. Two devices that a limit has no room for could otherwise never be tested.
So a second device got its test's 237 W as soon as its agent had caught it, out of the first one's reserve, and before any other node had been cut for it.

**Fix.** For the time of a lowering, a new quarantine's test rises only into watts that are nobody's reserve. By then the others have made room, if there is any.

**Rejected.** Borrowing only what the enclave's offer lacks for both reserves. That offer lacks it at first even under an ample cap, as in the first seed.

**Cost.** Where there is no room for both, the second test begins about 5 s later, and so does one after a takeover.

**Test.** `TestANewQuarantinesTestBorrowsNoOtherReserve`.
