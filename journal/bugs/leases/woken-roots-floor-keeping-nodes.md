# The roots' return cut keeping nodes beside a shared circuit

**Found by** an independent test of holds, by a model (`woken-roots-floor-keeping-nodes`). With no change of any limit, 128 nodes went from 280 kW to about 240 for a second or two.

**Cause.** After an outage, all leases of keeping nodes are overdue. At the slightest cut a manager reported those watts as stuck, and also as wanted. The root added the two, and cut another enclave for the sum.
[An earlier fix](../halls/returning-hall-cuts-keeping-nodes.md) took them off the enclave's wants, which does not cover the parts of a circuit.

**Fix.** A keeping node that answers does not count as stuck until it has had time to acknowledge its first grant after the outage. Leaving out every node that answers was not chosen, as the root would then learn later of a cut that is really lost.

**Cost.** If such a node answers and yet ignores that first cut, the root hears of it one write and one settle later.

**Test.** `TestASlightCutAsTheRootsReturnTakesLittleFromKeepingNodes`.
