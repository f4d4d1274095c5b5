# After a restore, a host paid again for its guest's time

**Found** by billing seed 6627, one in several thousand.

**How it showed.** In the seed, 3.4 node-seconds were in two bills. On real processes it was far worse: a guest whose start a list had moved back by 9 s, and its host, paid for 32.3 s of 23.9.

**Cause.** A revived run paid for the lost time in which its nodes' grants named it. Grants follow a notice late, and never follow a date that is put right. The guest's record, in a file that was put back, went by the dates.

**Fix.** For the hour in which the book takes inheritances, the leader reads the records of earlier epochs from its file. A revived run gives up the nodes and the time of each that outranked it (`billing/taken.go`). The same case now bills 23.6 s of 24.0.

**Not chosen.** Taking the host's own copy from the file leaves the last 10 to 40 s before the loss open. Making all lost time a gap throws away energy that the agents still know.

**Test.** A case of `TestBillsThatSeedsOnceFoundWrong`; on real processes `restored-host-pays-for-guest`.

**Cost.** The leader rereads those records for a twentieth of that hour. A host with over 64 such guests gets one gap that covers them all. Nodes past the first 4,000 bytes of a guest's hostlist still go by their grants.
