# The roots' records from 0.3.0 differed

**Found by** an independent check of the promises, by a model. In `books-upgrade`, seeds 8803 and 31001, a job's figures changed with the leader, once by 1 J of withheld energy.

**Cause.** Each root of 0.3.0 made its own records, and took another's only if it had more time or energy. After the upgrade a root read on from where it had got to.

**Fix.** The other figures now break the tie, and each root reads the others' old records once more, after `usage` has stopped waiting for them. No energy changes.

**Cost.** One more copy of those records from each other root.

**Test.** `TestRootsAgreeOnRecordsOfFormat3ThatWereEquallyFull`.
