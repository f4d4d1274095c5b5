# The checker did not look again after a boot

**Found by** seed 400000211392: "the floor of n4 is not reserved", for a removed node that was powered up again. The ledger had that floor all along.

**Cause.** The checker forgets a machine that loses power, and counts it again at its next look. It looks only after a log entry, a grant or a write.
In this seed every node had been removed, so there were no grants, and the machine came back with its old ID, which is no news to the roots.

**Fix.** A boot makes the checker look. That is stricter, since the machine is held to its reserve sooner. The product is unchanged.

**Test.** `TestTheCheckerCountsARemovedMachineThatIsPoweredUpAgain`.
