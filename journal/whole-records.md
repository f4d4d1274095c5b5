# Knowing when the records of jobs are whole

**Problem.** Three faults gave wrong answers with exit 0. With the leader's `jobs.db` cut short, `backup` replaced a file of 40 records with one of 0.
With its disk full, `usage` and `backup` had 30,000 of 33,000 jobs, and `status` had no warning. After a restore by the runbook, a job of 10 s had 58 s,
and one that ran after the backup was gone with no note.

The first had a plain cause. The note of which roots had been read belonged to the keeper, so it outlived the file that was set aside, and the client's retry was answered
from the new, empty one. But each command had its own test for "still copying": `backup` refused, `usage` added a note, and `why` ignored it.

## Deciding whether to answer

Only the last was built.

| option | why not, or why |
|---|---|
| Reset that note when a file is set aside | Mends one script. Two empty roots are a majority, and would answer for a third that is down. Nothing would say what a restore lost |
| Read a majority for every question | Two calls and two syncs for each `job show`, and the same hole. A running root's own book sees every job, so one catch-up is enough |
| Put the records in the log | Rejected [before](job-records.md#where-it-is-kept), and a restore would still lose hours without saying so |
| **An archive lists the periods that it lacks** | Chosen. A new file lacks all the past, a long stop lacks its length, and a backup lacks all after it. Copying another archive to its end leaves what both lack |

So damage, a new disk, a restore, a long outage and an overflow are one mechanism, and every answer passes one check. The state of that check lies in the archive, and goes with it.

**Fail, or answer with a note?** A period that a restore lost is lost for good, and a nightly backup that failed for ever after would be switched off. So a bounded period is named, with exit 0.
The whole past is different, since another root or last night's backup may have it. That fails until an operator removes `jobs.db.damaged`, which is how the log's file works too.

**A full disk.** Failing was the first plan. But when all disks are full, a backup is the only way to save what waits in memory. `usage` now puts those records into a transaction that it rolls back, which
touches no disk and needs no second way to sum, and a backup appends them.

## A survivor vouched for time that it had not seen

Root 3 was killed, six jobs ended, and roots 1 and 2 lost their disks. After `--accept-loss` the jobs were gone, and no answer named a period. Only the root with the flag noted a hole. The survivor had stopped
for under a minute, so its archive lacked nothing, and copying it wiped the others' notes. If it was cut off and not killed, the same held for any length of time, since it dated its archive by its last write.

| option | why not, or why |
|---|---|
| Every root notes a hole when it applies a new epoch | Needed, but not enough. The others copy the survivor before that entry exists, and a cut-off root does not know where the hole begins |
| Begin the hole at the last dated entry | No new state, but on a quiet cluster it names days as lost, and a new root could never be told that they are whole |
| **An archive vouches only up to when its root was last in touch with the log** | Chosen. A new epoch misses all since then. Until it is in touch again, its feed lacks all later time, and reading it does not count towards a majority |

A moment counts only once the root has stayed in touch for 2.5 s more. A replica learns late that it is alone, a paused one later still, and a record waits that long for its tallies. So a named period begins
up to 5 s early, or 35 s after a kill. The first version named a second period when all roots crashed soon after the recovery, since the saved book still had the old epoch. A new epoch now saves the book.

## A running job on a root that was killed

A book is saved every 30 s. Tallies are running sums, so a restarted root is soon right again, except for a node that fell silent or whose agent restarted meanwhile. As leader it then showed a gap until the job ended,
although the other roots had those tallies. They now hand them over with the first read of their feeds, which every answer waits for. Handing over all tallies would be simpler, but is an allocation of megabytes on a root that
must keep its heartbeats. So a node that falls silent in the 6.5 s before that read can still leave a gap, until the roots compare the ended job's records.

## Damage that bbolt does not see

bbolt checks only its two meta pages. With `physics` changed to `phisics` in the file, `usage` billed 40 jobs to `phisics`. Each value now has a CRC of its key and itself. A suffix would have made an older root
take the file for damaged, and a new format would have locked it out, so the CRC is a CBOR tag, which decoders skip. bbolt also takes an emptied file for a new one, so the size is checked first.

A fault inside bbolt can leave its locks held. Any goroutine that already had the file would then wait for ever, the one that copies from another root included. Each use now gives up when the file is set aside.

## Jobs that a restore brings back

Nobody knows whether such a job still runs. Ending them all at the backup would split every long job, and lose the hours in between. So a job is *doubted* until a scheduler's list has it. If it ends first,
its end is the one that its nodes were told before the loss. If they know of none and a list ended it, the record stops where the job was last known to run, and says `end_guessed`. The same holds after an outage of
over a minute, in which end notices are lost too. The job of 10 s now has 10.2 s and 113.1 Wh, as it had before the restore; one that really ran on has all its 58 s.

The first draft doubted jobs at the first entry after a restart. But a root replays up to 30 s of its log, and a list in there would have ended the doubt before the outage began. It now goes by the entries' dates.

## Counting jobs

Heading the column RUNS would have been true, but nobody asks how many runs an account had. A run counts as a job unless the run before it under that id has the same user and account. Roots learn of runs in any order,
so storing one mends the count of the next. The stored totals keep their form.

## Left out

- A backup has no counts of running jobs. So one that ended while no root ran has an unknown or low energy, unless a `jobs.db` was kept.
- A damaged file is set aside whole. If every root's is damaged in another place, nothing puts their good parts together.
- Values that an older version wrote have no checksum until they are rewritten.
- A user's two jobs with one id, within 35 days, count as one.
