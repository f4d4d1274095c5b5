# New disks, one after another, lost most records of jobs

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Each root in turn was replaced by the manual, the next once `root list` said `follower`. Of 150,000 runs, 100,000 or fewer were left (`refresh-loses-records`).

**Cause.** `root list` and `root replace` looked only at the log, which a new root has in a second. Copying `jobs.db` takes far longer, and nothing showed it.

**Fix.** A root's health says whether it is still copying. `root replace` refuses meanwhile, and a follower calls itself `recovering`, so that a disk that is swapped with no command waits too.
`/readyz` is unchanged: such a root serves every other call, and a load balancer would drop them all while one root is down.

**Tests:** `TestARootWithANewDiskSaysThatItIsCopyingUntilItHasAll`, `TestRootIsReplacedOnlyBesideAWorkingMajority`.

**Cost.** Replacing all roots takes as long as three copies. While every root's records are damaged, followers stay `recovering` until an operator has dealt with that.
