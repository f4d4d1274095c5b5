# A requeue hides a suspension or a resume

**Found** by reading the code, by a model, and shown on Slurm 22.05.8: `suspended-then-requeued` and `resumed-then-requeued`.

**How it shows.** A job that is suspended and requeued between two lists is billed the suspension. One that is resumed and requeued is not billed what it ran. Each is up to 30 s, with no gap.

**Cause.** Slurm runs no hook at a suspension or a resume, and a requeue clears the job's times.

**Tried.** Three jobs were requeued at once: one suspended, one resumed, and one that was never suspended. The epilog's environment and the times in `squeue` and `scontrol show job` were alike for all.
One trace is left: a job that was suspended by hand keeps its priority of 0. But it lasts only until `scontrol release`, which that job needs to run again, and a hold sets the same priority.
So the sequences "suspend, requeue, release" and "resume, requeue" look the same to the next list.

**Rejected.** A gap wherever it may have happened. For the first case that drops up to 30 s of measured energy from every requeued job, and the node time is still billed. For the second it bills node time
to each job that is requeued while suspended. `sacct` should have the times, but needs a database that wattlease does not otherwise use; that was not tried.

**Fixed later** by [slurm-accounting](../../slurm-accounting.md), at sites with `slurmdbd`.

**With no database,** the one trace is now used, since time that cannot be dated must be a gap. A list names the waiting jobs that have priority 0 and were submitted or requeued in the last 5 minutes.

| At the last list the job | After its requeue it is | Since that list it gets |
|---|---|---|
| ran, or had not started | held | its node time, as a gap. That also costs a plain `requeuehold` up to 30 s of energy |
| was suspended by hand | held | nothing, as before |
| was suspended by hand | not held | a gap until its end notice. That is too much node time if it was only released |

A job that runs at one list, and is suspended, requeued and released before the next, has no trace left, and still pays. So does a preempted one, whose priority stays.
A gap for every requeue would cover both, but `squeue`'s fields do not tell a requeued job from a new one, and its end notice has already taken it off the roots' list.
