# A hall's returning roots cut the nodes that had kept their settings

**Found by** an independent test of recent fixes, by a model (`returning-hall-cuts-keeping-nodes`). Sixteen nodes fell from 50 to 19 kW for 2 s, though no other hall wanted the watts.

**Cause.** A site [shrinks a silent hall's loan](one-held-node-pins-whole-loan.md) to what its held nodes can have, and the hall leaves that much unused when it returns. So its first offers came from the base alone.

**Fix.** While part of the loan is unusable, a new leader keeps its offers and confirms nothing, as it does before the site's first answer. That gives the site time to lend the rest again.

**Cost.** The leader's first confirmations may wait up to 0.45 s.

**A second, older cause** still failed one run in six, and most runs in which all 64 nodes kept their settings. Rounding cut the manager's offer by 38 W. The nodes' overdue leases then counted as stuck and came off the budget, though the same nodes took part in the sharing. Now they count once.
Two other attempts did not help: asking for the whole loan until the first rebalance, and keeping all offers until the site had answered.
If the hall's whole room falls under what its nodes have kept, the leader still cuts them to their floors first.

**If another hall had to give the loan back first,** the nodes were still cut. In the simulator on `bmc` they fell from 2.75 kW to between 1.2 and 1.97. There were two more causes.

- The hall's ledgers still held the watts of nodes that had long fallen. The new leader now lowers its offers to what the site holds, sparing what nodes may keep, and goes on sharing out the old sum meanwhile.
  Sparing what the managers report as stuck did not work: that is unknown until they are heard, and can be zero.
- A manager reported kept watts both as stuck and as wanted, so the root cut another enclave for them, and the site another hall. It now reports only the wants beyond them.

The first of those fixes made the script fail again in 4 runs of 6, at 28 kW. A manager scaled all its nodes' offers down to the lower one, although most had fallen and drew none of theirs. It now withdraws those first.

**Tests.** `TestAHallThatReturnsCutsNoKeepingNodeWhileAnotherGivesTheLoanBack`, `TestAHallThatReturnsCutsNoNodeThatKeptItsSetting` and `TestASlightCutAfterAnOutageTakesLittleFromNodesThatKeptTheirSettings`.

**What the fix missed.** A manager withdrew the offers of fallen nodes only before its kernel's fit. If a pass of the sharing came first, that split the cut equally, and a keeping node lost up to 1 kW.
The test met this only when an unrelated change moved its timing. With 25 outages in each of its 12 cases, three failed. The pass now withdraws those offers too, and all 300 outages pass.
A first guess, that managers raised fallen nodes on the new leader's first offer, was wrong: barring raises changed nothing.

That test had passed by its seed, and failed on 16 seeds of 24. With the pass's fix, its two hardest cases pass on all 24.
The root has a part in it too: an enclave whose manager it has yet to hear gets its lowered offer as its share. Keeping the old share there also passed, on 48 seeds of 48, but takes a special case in the root's sharing.
It is in the history as "Keep the share of a manager that a hall's new leader has yet to hear". Keeping it only while the hall is asking was not enough, since the site can answer before the manager does.
