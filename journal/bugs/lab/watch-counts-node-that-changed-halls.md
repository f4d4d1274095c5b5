# The watch of a hall went on counting nodes that had moved to another

**Found by** an independent test of the lab, by a model (`watch-counts-node-that-changed-halls`). It reported 253 kW under a cap of 190, though the hall's nodes had 190.

**Cause.** A device did not say which cluster it serves, so [the watch guessed](watch-counts-other-halls.md) from the names that the hall had listed. The same guess left out a lease on a node that was removed before the watch began.

**Fix.** An agent labels each simulated device with its roots' addresses. In a hall, the watch goes by that label for any node that is not on there.
Forgetting a name once its device is seen at its floor was not chosen: a look can miss that moment, and the lease would still be left out.

**Cost.** One link for each device, made when its agent starts. At first, an agent behind NAT passed for another hall's once its node was off, as a review by a model found.
The watch now also goes by its own cluster file, and by the label under which a node has answered. It still leaves out a device for which neither tells.

**Test.** `TestAHallCountsAnUnpoweredNodesDeviceByItsLabel` and `TestAHallBehindNATCountsTheLeaseOfANodeThatIsOff`.
