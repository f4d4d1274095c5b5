# After a restore, dates could not put a kept record right

**Found by** billing seeds from 980000000, and by independent tests of restores, by a model. The [design](../../kept-records.md) has the options.

| Shown by | Cause | Fix |
|---|---|---|
| Seeds 259, 390, 558 and 594 | A record was made beside a sharer whose end notice was lost. The later date of that end corrected nothing | Such a date marks the sums that files kept of the neighbours |
| `second-restore-keeps-a-doubts-gap` | Only records of the present epoch were reviewed | All are reopened, and one with a doubt is counted again once it is dated |
| `two-restores-leave-a-sharer-undated` | A run gave way to its sharer's copy, as if that had paid for the whole node | Two runs with shares never give way to each other |
| Seeds 070 and 354 | Dates added no time before the newest record that the book lacked, and left no gap for it | The book lacks none, so dates reach back as far as before the restore. A host that had paid for an unknown guest is corrected |
| Seeds 299, 534 and 563 | A file's piece from a month's end kept the backup's run from being cut, so both had the same time | That piece is a witness for the cut, and waits for it |
| Seeds 106 and 378 | A record with time after its dated end stood if the agents knew too little of the rest | It is always shortened, and keeps what is sure |
| Seed 731 | An old copy made a run with a guessed end, though its record was kept | The record takes the copy's place |
| Seeds 642 and 730 | A start that the book had cut short drew the scheduler's date to itself | Only other starts do so |
| `copy-lacks-the-time-since-its-count`, seed 214 | A copy stood for time that had yet to be counted | It says how much, and the nodes are asked |

**The checker** no longer excuses a job whose start a restore lost, or its neighbours. A restore used to excuse any gap, and now excuses only the time between the backup and the last restore.

An independent test of that change, by a model, and seeds in which the scheduler behaves as Slurm does, then found these:

| Shown by | Cause | Fix |
|---|---|---|
| `prompt-dates-bill-a-job-twice` | New with the change: a date no longer stopped at a copy of no length, and witnesses then stretched that copy over the dated run | Such a copy draws a near date to itself, and is not stretched over a dated run |
| `restore-leaves-a-new-sharer-the-whole-node`, seed 980001951 | A sum was counted before the shares were known, or its correction was lost | A sum that yielded less than a dated neighbour had is marked |
| `kept-record-pays-for-a-lost-rerun`, seed 981000591 | Only time before a job's first kept run counted as unheard of | All time outside its kept runs does |
| `restore-brings-back-a-gone-neighbours-share`, `second-restore-bills-a-stale-share` | A copy kept its shares for up to 10 s after a recount | A recount renews it |
| Seeds 981001382 and 383 | An old copy outweighed the run's corrected record | A record with a known end outdates all copies |
| `dates-drop-a-kept-records-energy` | Dates joined two kept runs, and the second's sum was lost | They stay two |
| `one-grown-job-blocks-all-dates` | A record on nodes that its run in the book lacked kept dates from adding any time before its end | Only those nodes are a gap for an added run |
| Seeds 981000003 and 206 | Dates that came once, before the leader had read the files, added no lost time | They leave the bookmark, so the scheduler repeats them |
| Seed 981001431 | A backup's run was counted without a guest that only a file had | That guest has it counted again |
| Seeds 980001630 and 981001226 | A scheduler's end was drawn to one that no notice had dated | It is not |
| Seed 980001998 | A month's end had cut a job that had ended unnoticed, and no date came | The first piece has a guessed end, and a gap since the last list |
| `restore-moves-a-reruns-month` | A run that dates put wholly on other nodes kept its old ones' names | It takes the new ones |

**Left.** The book reopens about 30,000 records; `many-kept-records-hide-a-dated-job` has 14,000. A crash within 3 s of a recount can keep a copy with the old shares.
A start that the book had cut short stays up to 1.5 s late if another restore comes before its correction (seed 981000890).
In seed 981002234 a job shares 0.2 s with a neighbour that it never had, which is not traced. In 981002762 a kept record's gap stands beside a fuller record, since a gap in the lost time may be a guest's. In 981002966 an end notice is lost before any list, and no date comes, so the job pays until the month's end cut it.

**Sweeps.** Of 200 seeds with a restore from 980000110, 12 failed before, with the old excuses. Near the end, 4 of 366 from 981002000 failed, and one of those was then mended. All 204 seeds of every kind from 981004000 pass. No sweep of 10,000 was run.

**Tests.** Those in `billing/outdated_test.go`, and seeds 980000070, 106, 558 and 731.
