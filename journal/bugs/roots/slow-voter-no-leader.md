# One slow disk kept elections from ending

**Found by** a model that tried other testers' leads.

**How it showed.** The leader died while one follower took 2.1 s for a write. No root led again (`faults/roots/slow-voter-no-leader.sh`).

**Cause.** A vote is sent once its term is saved. The candidate gave up first, began another term, and so threw each vote away. It had patience only with its own disk.

**Fix.** A hello says whether its sender may vote, and whether it is saving a term. A candidate does not start again while every majority
needs such a disk. A longer back-off would have only moved the limit, and slowed every other election.

**Test.** `TestOneSlowDiskKeepsNoElectionFromEnding`, with writes of 1.2 to 5 s.

**Cost.** Two bytes in a hello. The election still takes two of the slow disk's writes, so leases can run out meanwhile.
