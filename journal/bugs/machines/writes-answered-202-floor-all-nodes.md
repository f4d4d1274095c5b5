# Writes that were answered with 202 floored all nodes

**Found by** an independent test of Redfish, by a model.

**Seen.** A lowering took 67 s, with every node at its floor.

**Cause.** Such a write stayed in doubt for `late`, although it had read back.

**Fix.** It counts as accepted, and so has landed once it reads back.

**Tests.** `TestAWriteThatBecomesATaskLandsOnceItReadsBack`, and the script `writes-answered-202-floor-all-nodes`.
