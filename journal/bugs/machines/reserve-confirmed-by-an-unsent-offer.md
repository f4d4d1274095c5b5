# A quarantine's reserve was confirmed by an offer that was never sent

**Found by** mixed seeds 100000506008 and 100000507861, 2 of 721 that have idle quarantines. The bounds and the reserve passed the cap by 24 W and 8 W, and by 217 W in seed 130000202312.

**Cause.** A manager said that its nodes and the reserve took a little more than its offer. The leader saved a higher offer, and took the reserve to be inside that. It then withdrew the offer before sending it, which frees its watts at once, and gave those to another enclave.

**Fix.** Only offers that were sent can [confirm a reserve](../../confirmed-reserves.md).

**Cost.** One more step of the leader before such a reserve counts inside its lease.

**Test.** `TestAReserveIsNotConfirmedByAnOfferThatMayYetBeWithdrawn`.
