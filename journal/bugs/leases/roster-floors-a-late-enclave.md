# A roster floored a late manager's enclave

**Found by** an independent test of the real programs, by a model.

**How it showed.** A manager that was short of time got a roster and a slightly lower offer together, and cut every node to its floor.

**Cause.** A roster empties the sharing pools, but each node still counted as sharing. A cut that came before the next pass lowered all to shares of 0.

**Fix.** A node has no share until a pass has reviewed it, so such a cut is made by the kernel, in proportion.

**Tests.** `TestARosterAndASmallCutFloorNobody`; script `roster-floors-a-late-enclave`.
