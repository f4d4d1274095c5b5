# The first list after a restore wiped a bill, or doubled a rerun

**Found by** independent tests of restores, by models.

| Shown by | Cause | Fix |
|---|---|---|
| `suspension-in-a-restore-wipes-the-bill`, `requeue-in-a-restore-wipes-the-bill` | A recovery dropped the last list, so the next put a job's whole life in doubt. Accounting never goes back before its bookmark | The backup's last list still holds for the time before it |
| `restored-rerun-is-billed-twice` | A list ended the backup's run at its requeue, and gave the rest of it to the rerun: on the old nodes, and beside the records that files had kept | That rest gives way to those records. With none, it has the job's newest nodes |
| `restore-cuts-a-resumed-run` | The lost log had joined two of the backup's runs, and only one of the two records was corrected back | Dates now [overrule both](moved-jobs-through-a-restore.md) |

**Tests.** Those in `state/keptlist_test.go`, and story 298.
