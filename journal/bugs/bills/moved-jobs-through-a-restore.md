# A job that moved or ran again was billed wrongly after a restore

**Found by** an independent test of restores, by a model, and then by the [stories](../../bill-stories.md). The numbers below are their seeds. A tenth of the first 200 failed, by over 1.5 s a run.

| Shown by | Cause | Fix |
|---|---|---|
| `restore-drops-a-moved-jobs-second-node`; 2325, with no restore | Dates joined two runs on different nodes, or said only up to their own end which nodes a run had | Such runs stay two, and later dates go on from a resize |
| `restore-stretches-a-run-over-its-next-month`, 359 | An empty piece with a guessed end kept the dated run from being cut again | The cut takes that piece's place |
| `restored-rerun-goes-back-to-its-old-node`, 150; 973, with no restore | A backup or a month's end carried an old run on into the job's next, with its old nodes | A piece vouches only for the run that it can have come from, and dates give the later run its nodes |
| 53, 58, 80, 747 | The backup's run and a file's later one had the same time | Dates have each run give way to any that began later |
| 118, 182, 329, 5209 | A kept record stood unless dates had shortened it, though the job's other runs had followed them | A run that is dated from the backup on overrules its kept record, and its part after the restore is withdrawn |
| 137, 272, 304, 239 | A kept sum stood though dates had changed its nodes, its share or its neighbours | Each of those marks it. A record now has its share |
| 174, 250, 389, 548, 662, 788 | The time of a copy was put on the run's last nodes, or on all that it ever had | It stays on the copy's, until dates place it |
| 538 | A sum that was set aside came back with the share of a neighbour that had ended | It comes back only if the neighbours' times still fit |
| 354, 384 | A shared record was spread evenly over the runs that dates had cut from it | Each gets only what is sure |
| 63, 68, 162, 225, 331, 833, 5269, 5807 | A date was drawn to an edge that no notice had given, or a share reached past a resize | Only notices draw dates, and a record says whether it had them |

These came from the simulator's billing seeds, and `rare-bills-after-restores`:

| Seed | Cause | Fix |
|---|---|---|
| 981000890 | A second restore forgot that the book had cut a start short | The record says so |
| 981002234 | A shared slice was salvaged by its peak, which is a mean over its fractions | Only a node's maximum bounds it |
| 981002762, 982001114 | A kept record's gap stood beside a fuller record | It is filled if dates have named all guests, or if the lost time cannot explain it |
| 981002966 | With no list at all, a piece before a month's end was never doubted | It is doubted from its start |
| 982001438 | A dated copy was asked for by its grants, which had never named the job | A file and dates together need no grants |
| 982002194 | An older record turned up after the book had looked at another of the same run | The book looks again |

**`sharers-through-a-restore`.** Grants name one job of a node, so nothing vouched for the others. A repeated notice or a list is now believed if the kept files have the job with no end.
That is wrong only if it ended in the last seconds before the crash, or unnoticed, and began again on the same nodes before any list. Dates then correct it.

**Tests.** `TestStoriesThatOnceFailed`, and the seeds above in `TestBillingSeedsThatOnceFailed`.
