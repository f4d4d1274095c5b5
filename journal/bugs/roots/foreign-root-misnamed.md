# A root with another cluster's data was called missing

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a restore, a root came back with its old directory. `status` said to start it, `root list` called it `recovering`,
and its note blamed the two good roots (`faults/roots/foreign-root-misnamed.sh`).

**Cause.** A foreign message did not undo the sender's earlier hang-up, and no root ever called itself foreign.

**Fix.** It does now, and a root that is foreign to a majority says so of itself.

**Test.** `TestDiskOfAnotherClusterIsIgnored`.

**Cost.** None.
