# Going on after most disks are lost

**Problem.** In `32c9820`, `--accept-loss` let raft go on from the longest log as if nothing had happened. No new epoch began and the
survivor's floors were trusted, so the loss of one floor raise put 480 nodes 121 kW over the cap. A restore had its own, safer rules.
Both must run the same code, and no leader may act on the old state before it has.

## Options

Only the last was built.

| option | why not |
|---|---|
| Drop the option: read the survivor's disk into a backup, and restore that on every root | An operator must find the longest log and copy a file to every machine, during an outage. |
| The root that has the option turns its own state into a backup, and creates a cluster | It may not have the longest log, and the option left on would wreck a healthy cluster. |
| The first leader proposes the recovery | If it dies first, the next leader does not know that one is due. |
| **The holder of the longest log appends the recovery to it, before any election** | Chosen. The lost disks vote only for a log that has the entry, so the duty is in the log. |

The entry is the same command as a restore's, without the backup.

The cluster also takes a new lineage. Without that, a lost disk that turns up again has committed entries that the cluster has since
replaced, and raft panics (`TestLostDiskThatTurnsUpAfterwardsIsIgnored`). The price is that a root that is killed just then
stays `foreign` until its disk is emptied.

Empty disks vote here before they have caught up, as they do at a creation. They are the majority, so the only other way is to copy
logs outside raft.

## Evidence

`TestAcceptingALossInAStorm` passed 20,000 seeds, in which roots are killed, paused and cut off while the loss is being accepted.
The simulator's seeds accept losses under running managers and nodes, and `cmd/wattlease/recovery_test.go` reads real
devices through a lost lowering, a lost addition of nodes and a lost floor raise.

The first new lineage was the old one XOR the run's id. A cluster's first lineage *is* its founder's run id, so a founder that outlived
the loss got zero, and a second acceptance got the old lineage back. The default 80 seeds missed it; the first to fail was 4,038.

A root that missed the invitation but caught up all the same kept the operator's word, and on late reports accepted the loss again,
alone (one simulator seed in some hundred thousand). A word is now dropped as soon as the cluster can go on.

Reading the code for this turned up a neighbour: a restore that was stopped after the roots had agreed on a lineage, but before the backup was
saved, was finished by the next plain start *from the cluster file*, with the first day's cap. A root that was not told to create a cluster now refuses to.

## A loss that was accepted twice

Seed 12465 of 1565b8b restarted a root, with `--accept-loss` still on, just after the others had gone on. Their reports still showed most disks as lost. A follower that
seemed to have the longest log accepted the loss again, and two entries that the new leader had committed were replaced.

| Rule | Result |
|---|---|
| No further acceptance until this run has caught up | A succession whose holder crashes half-way could never be made again, and the storm test stopped committing. |
| None while any run has heard a leader in the last second | It also delays a first acceptance, which a scripted race needs at once. |
| **None while a run that has joined a succession leads, or has heard a leader in the last second** | Chosen. Both tests pass, and so does the seed. |

## Histories drawn at random

Two reviews by hand had each found two leaders after a loss among new roots. `TestSeedsThatLoseMostDisksWhileRootsComeAndGo` resizes a cluster, empties disks or puts old copies in their place, edits the files,
and then gives the word to any root, again and again, while links are cut one way and invitations are lost. All changes after the loss must form one history, which must hold what is left on the disks of voters that every log knows.

| Fault | Found by | Fix |
|---|---|---|
| All members were empty with `--create` on, and a removed founder had its disk. Its log left it out of the members, so the others created a cluster without its consent, took its lineage, and panicked in raft | 3 of the first 2,000 or so seeds | A root creates a cluster only if it has heard of no log |
| **Two leaders.** An old disk knew three voters and the newest five. Both accepted, and each won a majority of its own | Reading; the seeds had missed it. It needs the old root's file to list all five | Once the members have ever changed, whoever accepts leads only when all its voters have joined |
| **Two leaders.** After such a succession, a voter with an old log restarted, could not hear the holder, accepted again and took two voters with it. Saved changes were lost | Seed 10925, of 2,400 | Nobody joins a root whose log lacks a member that the joiner has heard. Counting only those heard lately, and in the old lineage, let seed 13782 through |

With all three fixes, 4,000 fresh seeds pass. In 1,823 of them the roots go on, and the others are judged only for safety.

Waiting for all voters after *every* loss lost: a root that restarts just then makes the holder accept twice, which `TestALossIsAcceptedOnceThoughARootStartsLateWithTheSameWord` forbids. With the founders unchanged, majorities meet anyway.

**What is left.** Old disks that are wholly cut off from every root that was added later are a whole cluster as far as they can know. The operator's word lets them go on, beside the others.
