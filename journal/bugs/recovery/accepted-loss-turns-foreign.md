# A crash loop just after an accepted loss splits the lineage

**Found by** an independent test of the roots' recovery, by a model.

**How it showed.** The empty roots were killed three or four times within a second of `--accept-loss`. No leader was elected, and `root list` usually called the root with the data `foreign`.

**Cause.** Each renewal of the acceptance makes a new lineage, and an invitation to it is for one run. A root that had saved one lineage, and restarted before it joined the next, was shut out.
The holder then waited for its report for good.

**Fix.** The entry of a loss names the lineage that it ends (`consensus/forebears.go`). A root that has such an entry tells any foreign root of that lineage where its log ended then. That root follows if it has not been
admitted since it started, and its own log is no longer. It follows as a lost disk, so it gets no vote by that, and a lineage that still works loses no root that it counts on.

| Tried | Result |
|---|---|
| Nothing | 239 of 1,000 simulated crash loops waited, or left a root out |
| The holder remembers its old lineages in memory | None did while the holder lived. Killing it too shut a root out again |
| **The log names them** | None of 2,000 needed a disk emptied |

**Options that lost.** Counting a disk with no entries as empty leaves out one that has part of the log. Renewing within the same lineage is unsafe once it has had a leader, as two entries could get one term and index.

**Tests.** Those of `consensus/forebears_test.go`, and `faults/recovery/accepted-loss-turns-foreign.sh`.

**Cost.** 24 bytes in a hello between roots, and a new kind of entry. The operator's word still ends with the process that acted on it, and the roots then ask for it again.
