# An accepted loss does nothing if the last disk is that of a new root

**Found by** simulator seed 150008004147.

**How it showed.** Every voter lost its disk while a root was being added. The roots asked for `--accept-loss`, and went on asking once they had it. No root led, and the nodes stayed at their floors.

**Cause.** A comparison of logs leaves out roots that cannot lead. So nobody held the longest log, and nobody acted on the operator's word.

**First fix (`42cecbc9`).** If no voter had a log, the invited or joining root with the longest one accepted the loss, and followed that entry with one that made it a voter.
A refusal would have sent the operator to an older backup, although a good disk was there. A review by a model that had not written it found three faults:

| Fault | Shown by |
|---|---|
| **Two leaders.** Four voters lose their disks, and two roots are invited. The first does not know of the second, and cannot hear it. Each accepts the loss and wins two voters, which with itself is three of five. Both committed | `TestTwoNewReplicasThatBothAcceptALossDoNotBothLead` |
| **A saved change was dropped though a disk had it.** A voter's shorter log won over a new root's longer one | `faults/recovery/last-disk-does-not-vote.sh`, `TestALossIsAcceptedOnANewReplicaWhoseLogIsLongerThanAVoters` |
| If a second invited root was down, the operator's word did nothing, and no message said why | `TestALossIsAcceptedThoughASecondNewReplicaIsDown` |

**Fix.** Safety no longer rests on choosing one root, which cannot be done among roots that nobody waits for. A root that has made itself a voter leads only once all the voters that it waits for have joined its lineage.
It sees that from the end of its log, so a restart does not lift the rule. The longest log of any member can then win.

**A second review found two leaders again.** If the invitations were lost and a voter restarted, the root accepted the loss once more. It was a voter by then, so its log ended in a plain loss, and the rule no longer held.
Two roots applied different changes at one index. Such a root now repeats its entry after every loss. The test of the two leaders has that case too.

**Options that lost.**
- Waiting for every root that anybody has heard of: the runs of removed roots are passed on for ever.
- Dropping one of an even number of old voters, so that majorities meet: they do not if the two logs have different voters.
- Letting the longer log win, and nothing more. A voter whose log did not know the new root accepted the loss too: before it had heard that root, or in the moment between that root's new lineage and its invitation. It now listens for 0.4 s after its start, and waits through that moment.

**What is left.** If two roots do both accept, neither leads, and the operator must empty the disks of one side. An invited root that is down is not waited for, so its log does not count.

**Test** of the seed's fault: `TestALossIsAcceptedOnAReplicaThatDoesNotVoteYet`.
