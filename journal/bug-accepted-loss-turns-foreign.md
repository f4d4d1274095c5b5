# A crash loop just after an accepted loss splits the lineage

**Found by** an independent test of the roots' recovery, by a model.

**How it showed.** The empty roots were killed three or four times within a second of `--accept-loss`. No leader was elected, and `root list` usually called the root with the data `foreign`.

**Likely cause,** by reading. Each renewal of the acceptance makes a new lineage, and a root joins one only from the lineage just before. One that saved the first and missed the second is shut out.

**Why it is open.** No fix has been tried yet. A root that has saved a lineage but none of its entries could count as empty, but a saved lineage is also what keeps `--create` from making a new cluster, so the two uses must be parted first.

**Test.** `faults/accepted-loss-turns-foreign.sh`, which is expected to fail.
