# A restore lost the present hour's draw, and its steps could put back an old `jobs.db`

**Found by** a model that followed the manual's steps on five roots, and compared `usage` before and after.

**How it showed.** The roots were stopped cleanly and kept their `jobs.db`. After the restore every job was there, but the machine's total had fallen from 91 Wh to 24 Wh. The lost time was called unmeasured.

**Cause.** Only closed pages of the draw went into `jobs.db`. The open page, up to an hour, was in the replicated state alone, and a restore replaces that.

**Fix.** Each write of `jobs.db` also stores a copy of the open page, outside the feed. At the next epoch the copy becomes an ordinary page, and the fuller of two pages with one name wins, as before.
Its number comes from its epoch and its date, so roots agree on it with no log. In `restore-drops-open-hour`, 0 of 3.4 MJ survived before the fix, and all of 3.5 MJ after it.

**Rejected.** Shorter pages would only shorten the loss, and slow every long query. Putting the open page into the feed at once would hide the log's newer form of it.

**Left.** After a power cut the copy is up to 30 s old. How a limit was kept is in the state, like the history, so a restore brings that back only as far as the backup.

**The manual.** Its steps moved the data directory to `root-1.lost`, and copied `jobs.db` back from there. At a second restore, `mv` put the directory inside the first one's, so the copy took the first restore's file.
At a third, `mv` failed, and the copy overwrote the live file. The name now has the time in it.

## A job that ended as the roots stopped

The steps for changing all keys lost a job that had started after the backup and ended under a second before the stop. `jobs.db` dropped its copy of a running job at the job's end,
and the record follows 1 to 3 s later. A root that stops now also copies the runs that have ended and have no record. The restored roots take each for a job whose end is not known, as they do any other copy.
`restore-drops-last-job` had no record of a 40 s job before, and has one with a gap of 2 s now.

Keeping every copy until its record is saved would cover a crash too, but it needs a rule for runs that never get one. After a crash the file usually still has the job, since copies are written only every 30 s. It was [done later](witnesses-of-lost-time.md).
