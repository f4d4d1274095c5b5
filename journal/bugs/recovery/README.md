# Lessons: backups, restores and upgrades

- **A recovery must doubt what the backup lacks, too.** It asked about circuits only if the backup had some, and [passed a breaker](recovery-drops-limits.md). It doubted floors but [trusted ranges](restore-forgets-refit.md).
- **Roots replay their logs, so mending a rule rewrites the past.** An obvious new refusal [would have undone saved changes](rules-rewrite-the-past.md).
- **An epoch from a wall clock cannot say which cluster is yours.** Ordering epochs took fix after fix ([1](rehearsal-takes-over.md), [2](old-cluster-returns.md), [3](recreate-dates-epoch-ahead.md)). Asking
  [the roots in the agent's own file](restarted-agent-old-cluster.md) needs no order.
- **A wait that starts again with each leader may [never end](recovery-never-ends.md).** Nor does one that needs an agent, at [a site that is dark](dark-recovery-never-ends.md).
- **Run the manual as written, on a bare machine.** Several bugs were only in its steps ([1](restore-on-new-machine.md), [2](going-back-raises-cap.md)).
- **Exit 0 must mean that the job was done,** and not that its result seems to exist ([restore](restore-joins-old-cluster.md), [backup](backup-not-delivered.md)).
