# A job that a list found lost its first time, and paid for suspensions

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A job whose start notice was lost was billed 11 s of 43, with no gap. One that a list had found was billed 24 s for 4 that it ran before a suspension.

**Cause.** The run began with the list, and all of Slurm's time used was taken for that run's. So suspensions went unseen until they added up to the time before the list.

**Fix.** A list dates the starts of running jobs that the roots lack. If one began since the last list, and the book is sure that no run has any of that time, it becomes a run that nobody measured.
A pause is now looked for from Slurm's start. The [fix for booted jobs](booted-job-loses-time.md) had already mended a suspension that lasts until the list.

**Rejected.** Dating every job from Slurm's start. After a restore or an upgrade, other records may have that time.

**Tests.** `TestTheTimeBeforeAListFoundAJobIsBilledAtMostOnce`, `TestAJobThatAListFoundPaysNoSuspension`, `TestAListDatesTheStartsOfJobsThatTheRootsLack`, `faults/slurm/found-late-misbilled.sh` and `faults/slurm/listed-job-pays-suspension.sh`.

**Cost.** The field `started` in a list. Such a job counts as two runs. One that was suspended before any list had it is still billed only from that list.
