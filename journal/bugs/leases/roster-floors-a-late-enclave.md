# A roster floored a late manager's enclave

**Found by** an independent test of the real programs, by a model.

**How it showed.** A manager that was short of time got a roster and a slightly lower offer together, and cut every node to its floor.

**Cause.** A roster empties the sharing pools, but each node still counted as sharing. A cut that came before the next pass lowered all to shares of 0.

**Fix.** A node has no share until a pass has reviewed it, so such a cut is made by the kernel, in proportion.

**A second cause.** On a busy machine the script still failed 9 runs of 36. A trace showed a grant of 0 W under an offer of 70 kW. While no node had a share, all watts were reported as
out of reach, so the root's level fell to 0. The first pass then kept to that level while it waited for the root's answer, and cut every node. Nodes that return from a silence could meet the same.
A node that has just come back to the sharing is now not cut during such a wait.

**A failed attempt** ended the wait, and used the whole budget at once. After a takeover during a change of floors, that raised nodes faster than a ramp allows.

**Tests.** `TestARosterAndASmallCutFloorNobody`, `TestTheFirstPassAfterARosterFloorsNobody`; script `roster-floors-a-late-enclave`.
