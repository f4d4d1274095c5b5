# The roots' return cut keeping nodes beside a shared circuit

**Found by** an independent test of holds, by a model (`woken-roots-floor-keeping-nodes`). With no change of any limit, 128 nodes went from 280 kW to about 240 for a second or two.

**Cause.** After an outage, all leases of keeping nodes are overdue. At the slightest cut a manager reported those watts as stuck, and also as wanted. The root added the two, and cut another enclave for the sum.
[An earlier fix](../halls/returning-hall-cuts-keeping-nodes.md) took them off the enclave's wants, which does not cover the parts of a circuit.

**Fix.** A keeping node that answers does not count as stuck until it has had time to acknowledge its first grant after the outage. Leaving out every node that answers was not chosen, as the root would then learn later of a cut that is really lost.

**Cost.** If such a node answers and yet ignores that first cut, the root hears of it one write and one settle later.

**What is left.** The script failed again in a run of all scripts, and then in three of six. No job falls to its floors now, but in about one return of five the settings dip by 4 to 6% for a second or two. With 0.6.0 the deepest of 16 was 1.7%, and with one root paused 0.9%.
The dips are watts in transit. Busy nodes that sat a few watts under their demand for the whole outage are then raised by up to 200 W, and cuts land before raises. The rules that find a held job probably ask for that; it was not traced further, and no fix was tried.

**Test.** `TestASlightCutAsTheRootsReturnTakesLittleFromKeepingNodes`.
