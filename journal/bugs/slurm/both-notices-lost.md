# A job's start and end between two lists were both missed

**Found by** an independent test of the clients and connectors, by a model. It wrote `missed-start-unbilled`; `requeued-and-restarted` came from reading the code.

**How it shows.** While no notice gets through, a job that starts and ends is in no record. One that is requeued and starts again keeps its first run, and pays for the jobs in between. Neither has a gap.

**Cause.** A list is compared only with the jobs that run, and by id.

**Tried.** The fixes for a [missed start](found-late-misbilled.md) and a [missed requeue](requeued-in-outage-billed.md) cover one lost notice. Extending them was thought through, and not built:

- An ended job could become a run that nobody measured. But most ended jobs have records, which the book forgets 30 s after their ends. A list's times are ages, so one that is retried dates a short job later,
  and would bill it twice. It needs a look into the archive on which all roots agree.
- A running job whose submission is later than its run's start has been requeued. But those dates are from two clocks, and a step of the roots' clocks would cut healthy runs short.
  It needs Slurm's count of restarts in both the notices and the lists.

**Fixed later** by [slurm-accounting](../../slurm-accounting.md), at sites with `slurmdbd`.
