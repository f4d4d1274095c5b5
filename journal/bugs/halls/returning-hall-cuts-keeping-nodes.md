# A hall's returning roots cut the nodes that had kept their settings

**Found by** an independent test of recent fixes, by a model (`returning-hall-cuts-keeping-nodes`). Sixteen nodes fell from 50 to 19 kW for 2 s, though no other hall wanted the watts.

**Cause.** A site [shrinks a silent hall's loan](one-held-node-pins-whole-loan.md) to what its held nodes can have, and the hall leaves that much unused when it returns. So its first offers came from the base alone.

**Fix.** While part of the loan is unusable, a new leader keeps its offers and confirms nothing, as it does before the site's first answer. That gives the site time to lend the rest again.

**Cost.** The leader's first confirmations may wait up to 0.45 s. If the site cannot lend the rest by then, as when another hall must first give it back, the nodes are still cut for a while.

**A second, older cause** still failed one run in six, and most runs in which all 64 nodes kept their settings. Rounding cut the manager's offer by 38 W. The nodes' overdue leases then counted as stuck and came off the budget, though the same nodes took part in the sharing. Now they count once.
Two other attempts did not help: asking for the whole loan until the first rebalance, and keeping all offers until the site had answered.
If the hall's whole room falls under what its nodes have kept, the leader still cuts them to their floors first.

**Tests.** `TestAHallThatReturnsCutsNoNodeThatKeptItsSetting` and `TestASlightCutAfterAnOutageTakesLittleFromNodesThatKeptTheirSettings`.
