# After a restore, a job paid for its neighbour's share

**Found by** a model that used the product as its users would. Two jobs held three GPUs and one of a node, and ran on through a restore. The second paid 56 kJ, where its share was 15, with no gap.

**Cause.** A node's grants vouch only for the job whose priority it has. So the first job's end was guessed at the backup, and the second seemed to be alone from then on. A job that only a file had was not seen on its nodes at all.

**Fix.** Such a run keeps its stakes for as long as it may have run. Where it had really ended, nobody pays for its share.

My first version let a job that only a file had keep them until a list came. One that had ended just before the crash then took its share from every later job (`ended-sharer-keeps-its-share`). It now keeps them only up to the recovery.

**Test.** `TestASharerWhoseEndIsGuessedLeavesItsShareToNobody`; on real processes `sharer-pays-for-all-after-a-restore`.

**Left.** The first job's lost time stays unwitnessed, even if its notice is repeated (`sharers-through-a-restore`). To its node, a job that ran on looks just like one that was requeued in that time, so it gets a gap and no charge.
