# After a restore, a job paid for its neighbour's share

**Found by** a model that used the product as its users would. Two jobs held three GPUs and one of a node, and ran on through a restore. The second paid 56 kJ, where its share was 15, with no gap.

**Cause.** A node's grants vouch only for the job whose priority it has. So the first job's end was guessed at the backup, and the second seemed to be alone from then on. A job that only a file had was not seen on its nodes at all.

**Fix.** Such a run keeps its stakes for as long as it may have run. Where it had really ended, nobody pays for its share.

My first version let a job that only a file had keep them until a list came. One that had ended just before the crash then took its share from every later job (`ended-sharer-keeps-its-share`). It now keeps them only up to the recovery.

**Test.** `TestASharerWhoseEndIsGuessedLeavesItsShareToNobody`; on real processes `sharer-pays-for-all-after-a-restore`.

**Dates did not help either.** Even once its scheduler had dated the first job, its node was asked only for time in which the grants named it, which was none. It had a gap of 11.0 s, and now has 0.08 (`dated-sharers-through-a-restore`,
`TestADatedSharerPaysWhereTheGrantsNamedItsNeighbour`). Both connectors send such dates after a restore.

| option | verdict |
|---|---|
| Ask for all the dated time, whatever the grants named | Not built. The job would pay for a newcomer that the book lacks |
| **Ask for the time in which they named the neighbour that the book has** | Chosen. It is just as sure as that neighbour's own bill |
| Do that after a repeated notice too | Not built. A job that ended after the backup, and started again after the crash, sends the same notice, and would pay for time in the queue |
| Grants name all of a node's jobs, or a hash of them | Not built. It changes rosters and grants, and a hash shows only that nothing has changed, which on a busy node lasts seconds |
| Files vouch for running jobs at each write | Not built. It needs a sync every 3 s, and would still leave about 6 s and the outage |

**Left.** With no dates, the first job's lost time stays unwitnessed, even if its notice is repeated (`sharers-through-a-restore`). To its node, a job that ran on looks just like one that was requeued in that time, so it gets a gap and no charge.
