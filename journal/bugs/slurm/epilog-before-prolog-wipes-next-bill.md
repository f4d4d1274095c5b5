# A start notice after its requeue took the next job's energy

**Found by** an independent test of the Slurm connector, by a model. A high job was requeued while its prolog ran, so its end was announced before its start. It had 18 node-seconds for none, and the next job on the node got no energy.

**Cause.** A list dated a waiting job's end at its submission only if that was later than the announced start.

**Fix.** It does so for any job that waits and has left its nodes. Such a job cannot have run since its submission, so its run gets no time. A job that is still completing is left alone, since Slurm has yet to date its requeue.

**Test.** `TestAListDatesTheRequeueOfAJobThatTheRootsHaveRunning`, which had demanded no date in this case; on real processes `epilog-before-prolog-wipes-next-bill`.
