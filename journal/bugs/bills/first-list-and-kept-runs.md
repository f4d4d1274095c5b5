# With no accounting, the first list after a restore lost runs or doubled them

**Found by** an independent test of bills, by a model, with `stories-through-a-restore` and a real Slurm. The second and the fourth were caused by [earlier fixes](first-list-after-a-restore.md).

| Shown by | Cause | Fix |
|---|---|---|
| `restore-drops-the-run-between-two-suspensions` | A list's total was fitted to runs that overlapped. It emptied the kept ones and lengthened the backup's, whose own kept record then stood | The backup's run ends where its record does, and the total is only for the time after the kept records |
| `restore-stretches-a-rerun-over-the-months-end` | What the backup's run had after its requeue began just where the kept rerun did, and lengthened that | That rest is dropped |
| `prompt-list-drops-a-resumed-run` | No time can be added until the files are read, but the next list went on from the totals of the first | The backup's totals are kept until a list can use them |
| `prompt-list-leaves-a-hole-in-new-jobs` | A copy's guessed end was taken as known, although the time after it could not be added | It stays a guess, so that time is a gap |
| `resumed-sharer-pays-for-the-whole-node`, with no restore | A run that a list added for a suspended job had no share | It has the one that the job was listed with |

**Cost.** Until the files are read, the state also keeps the totals of the backup's last list. If a list comes before then, a job that only the files had gets the outage as a gap.

**Tests.** Those in `state/keptlist_test.go`.

**Left, with no attempt.** `restore-unbills-a-resumed-and-requeued-run`: a requeued job has no total, and only the lost log knew that it was suspended.
The tester also saw a rerun on other nodes pay for its old node since the restore, with a gap, if its end notice came before any list. One try at a script did not repeat that.
`restore-leaves-the-outage-a-gap`: a list that comes before the files are read can add no earlier time, and only totals are made up for later.
