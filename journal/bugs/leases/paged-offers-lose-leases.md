# Loss cost an enclave with many circuits all its leases

**Found by** an independent test of the leases, by a model.

**How it showed.** With 896 circuits in one enclave, and 30% loss from the roots to the managers, all 512 nodes were at their floors for 39 to 81% of the time (`faults/leases/paged-offers-lose-leases.sh`).

**Cause.** An offer counts only with all its pages, since its confirmation must not prolong grants under a circuit's old limit. Each resend was a new offer, so a dozen pages had to arrive together.

**Fix.** An offer names the oldest one whose pages may stand in for its own: the last in which any part was cut, added or ended. The manager keeps each part as it last came.

**Tests.** `TestLossCostsAnEnclaveWithManyCircuitsNoLease`, in the simulator. `TestAnOldPageDoesNotStandInForOneWithACut` guards a lost cut.

**Cost.** A few bytes in each offer. Where some part is cut in nearly every offer, pages still do not add up. That cost no lease in the simulator, with 160 changes of demand a second under 576 shared circuits at 60% loss, or under 1,536 at 40%.
