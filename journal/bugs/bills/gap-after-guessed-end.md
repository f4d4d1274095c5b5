# A guessed end hid the time after it

**Found** by reading [the rule of witnesses](witnesses-of-lost-time.md), and then shown in the simulator.

**Cause.** A witness gave only the earliest time at which a run can have ended, and the record treated that as the end. And a node with another job counted as one that had left,
although its agent cannot tell a guest from a successor.

**Fix.** A lost end lies between two times. The run has node time up to the first, and a gap from there to the second.

- The second is when a node was seen idle, or else when the scheduler cleared the job, or its next run began.
- A node with another job says nothing against a run that any witness vouched for afterwards. A run ran on if that holds, and more nodes kept it than went idle.
- Answers add up in any order. An end notice that was set aside dates the end once a late answer shows that the run ran on.
- An earlier restore's guess at a run that only a file had is corrected by the next restore.

[A later fix](end-in-an-outage.md) narrowed what a witness vouches for, so the figures below are of their day.

**Test.** `TestARestoredRunHasAGapForAsLongAsItMayHaveGoneOn`, and for the last row `TestARecordWithAGuessedEndIsStillCorrectedAfterAnotherRestore`.
The job ran for 33 s, and the first list came 57 s after its start.

| History | Measured or a gap, before | Now | Node time now |
|---|---|---|---|
| roots and agents crash, and it ends in the outage | 20.6 s | 57 s | 20.6 s |
| only a file has it, and it outlasts the restore | 28 s | 33 s | 28 s |
| a guest has 4 or 7 of its 8 nodes | 28 s | 33 s | 33 s |
| a guest has all 8 | 22 s | 33 s | 22 s |
| only a file has it, and it outlasts two restores | 22.3 s | over 33 s | 22 s or more |

Every billing seed now checks that a guessed end has such a gap. Those from 970000000 on crash none, some or all agents with the roots, and their lists never date an end that has been guessed.

**What failed.** At first the fate of a run was fixed when its end notice came. With 7 nodes lent, the eighth answered after the notice, and 5 s stayed a gap for no reason.
Of the 1,500 seeds from 971000000, two failed (971000487 and 971000994). Their lists withheld dates by job, so a later run with a lost notice had none either.
Such a run ends at the list, with a gap and no charge, but the checker expects dated lists. The seeds now withhold a date only from a guessed run, and the checker is unchanged.

**Rejected,** by reasoning:

- Moving the end itself to the second time. Sites charge for node time, so a restore a day later would add a day to jobs that had ended.
- Believing any one node that kept the job. It may have been cut off before the end.
- Believing the end notice if all nodes have another job. `second-restore-bills-next-job` gives the agents the same grants, and there the notice only clears the job away.

**Cost.** A gap can now be longer than a job's node time. A job whose nodes went straight to its successor shows one that it does not need, until a list dates its end.
A job that is newer than the backup and than every file's copy still has no record, and `usage` names that period as lost.
A tally has two more numbers, of one byte each outside restores. In format 4, `Count.Witness` replaces `Count.Fate` and `Count.Vouched`.

**A review of the earlier tests** found that seeds 6627, 900050166 and 950000331, which had found bugs, no longer drew their old restores. They do again.
The book's fake answer vouched for exactly as long as it had measured, so it could not tell the new rule from the old. A run's length had 1 s of room, and now has 1%.
The agent's test had lost its case of a node that idles and takes the job again.
