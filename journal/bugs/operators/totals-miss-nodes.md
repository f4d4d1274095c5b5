# An "at most" draw was far under the truth

**Found by** recorded histories under load, and by an earlier check, both by models.

**How it showed.** Nodes that fell silent as their manager died were listed at their floors while they drew twice that (`faults/leases/silent-after-takeover.sh`).
For a moment after a merge or a split, the machine's draw was under its floors (`faults/operators/move-drops-totals.sh`).

**Cause.** A manager's totals had only the accounts of the members that it knew. A successor's reserve is in no node's account, and a summary may be older than the roster.

**Fix.** A node that has not claimed counts at the most of the reserve that it could have, and the totals count that reserve once. A summary says whose floors it has counted, and
the leader makes up the difference from the present members, since a node holds nothing as it joins or leaves. A manager that has no roster yet counts as not having reported.

**Test.** `TestTotalsCoverNodesThatTheirManagerHasNotHeard`, in the simulator.

**Cost.** A few bytes in each summary.

**The same mistake, in one node.** An independent test of the leases, by a model, found a silent node at 3.1 kW listed at 2.4 kW once its floor had been lowered
(`faults/operators/silent-floor-lowered-listed.sh`). Its headroom was added to the new floor. The manager now remembers the former floor until the node has acknowledged
the new one, as `TestASilentNodeIsListedAboveTheFloorThatItsLeaseHas` shows.

**Answering and unheard.** Just after a restore, a node could be both. That went with the rule that a restored cluster calls only agents that have announced themselves:
in 250 readings of `status` across a restore, the answering nodes and those under `floors_assumed` always summed to all 64.
