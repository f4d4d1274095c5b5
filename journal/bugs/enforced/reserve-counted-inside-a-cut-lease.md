# A quarantine's reserve counted inside a lease that had been cut under it

**Found by** seed 130000000548. A higher floor was reserved while a stuck device and its neighbour could pass the cap by 37 W.

**Cause.** Another quarantined node's floor rose, and for one rebalance the enclave was offered less than its reserve. A manager counts only as much of a reserve as it is offered, so it acknowledged less. The next raise restored the offer in the same entry, and the log never saw a lease too small for the reserve.

**Fix.** A reserve counts beside the lease as soon as the offer has no room for it. Until the log says so, the leader takes no acknowledgement of such an offer.

**Cost.** The reserve of a silent enclave counts twice from when its offer is cut until its lease lapses.

**Tests.** `TestAReserveCountsBesideALeaseThatIsCutUnderIt`, and for the leader's half `TestAnOfferWithNoRoomForAReserveFreesNothingUntilTheLogKnows`.
