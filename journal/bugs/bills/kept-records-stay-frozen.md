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

**Left.** Dates that come before the leader has read the files, which takes about a second, or while a root that may have records is down, add no time before the restore. The scheduler must repeat them.

**Tests.** Those in `billing/outdated_test.go`, and seeds 980000070, 106, 558 and 731.
