# With no database, a requeue hid wrong bills

**Found by** an independent test of bills, by a model. A job paid for 20 s of preemption, another ran 20 s for free, and a third run was in no record. None showed a gap.

**Cause.** A requeue clears the job's times, and the usual fields of `squeue` do not tell a requeued job from a new one.

**Fix.** `squeue --Format` has the count of restarts, and a reason that tells `requeuehold` from the hold that a suspension leaves. A site with no accounting now sends its recent requeues with each list.
From format 5 on, the roots make a gap of the time in doubt: from the start of another job on its nodes, since the last list for a job that may have been resumed, and the whole of a run that they never heard of.

**Rejected,** by reasoning: a gap for every requeue, which drops measured energy; and a record of every unheard run, since each hall would make one for the others' jobs.

**Cost.** If a job was submitted in the last 5 minutes, reconciliation calls `scontrol` once more, and with no accounting `squeue` too. These gaps count as node time, so they can be up to one reconciliation too long.

**Test.** `requeues_test.go` in `state` and in `slurm`; on real processes `preempted-then-requeued-pays-for-others`, `resumed-then-held-job-runs-free` and `unheard-run-in-no-record`.
