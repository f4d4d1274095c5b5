# Lessons: backups, restores and upgrades

- **A recovery must doubt what the backup lacks, too.** It asked about circuits only if the backup had some, and [passed a breaker](recovery-drops-limits.md). It doubted floors but [trusted ranges](restore-forgets-refit.md).
- **Roots replay their logs, so mending a rule rewrites the past.** An obvious new refusal [would have undone saved changes](rules-rewrite-the-past.md).
- **An epoch from a wall clock cannot say which cluster is yours.** Ordering epochs took fix after fix ([1](rehearsal-takes-over.md), [2](old-cluster-returns.md), [3](recreate-dates-epoch-ahead.md)). Asking
  [the roots in the agent's own file](restarted-agent-old-cluster.md) needs no order.
- **A wait that starts again with each leader may [never end](recovery-never-ends.md).** Nor does one that needs an agent, at [a site that is dark](dark-recovery-never-ends.md).
- **Run the manual as written, on a bare machine.** Several bugs were only in its steps ([1](restore-on-new-machine.md), [2](going-back-raises-cap.md)).
- **Exit 0 must mean that the job was done,** and not that its result seems to exist ([restore](restore-joins-old-cluster.md), [backup](backup-not-delivered.md)).

## All entries

- [A crash loop just after an accepted loss splits the lineage](accepted-loss-turns-foreign.md)
- [Roots withdrew just after an accepted loss](accepted-loss-withdraws.md)
- [An agent that missed the end of a misdated recovery stayed at its floor](agent-misses-misdated-recovery.md)
- [A cache that named later roots ended the doubt of rolled-back ones](any-cache-vouches-for-rolled-back-roots.md)
- [`floors_assumed` was shown with no recovery](assumed-without-recovery.md)
- [A backup that did not arrive looked as if it had](backup-not-delivered.md)
- [A root that could only send counted as working](can-stop-counts-deaf-root.md)
- [A range of records was copied from an unchecked file](catch-up-copies-unchecked-file.md)
- [A change of rolled-back roots hid a cache that knew better](change-of-roots-hides-a-later-cache.md)
- [`confirm` left out a ramp's band and a limit's circuit](confirm-hides-the-band.md)
- [`confirm` named the backup's cap](confirm-names-the-backups-cap.md)
- [Marks that were copied back made whole disks count as lost](copied-back-mark-loses-disks.md)
- [A copy from a file that was set aside passed for whole](copy-from-set-aside-file-passes-for-whole.md)
- [A process that hears only a copy of its cluster follows it (open)](cut-off-process-follows-a-copy.md)
- [A follower that was cut off blamed a rollback](cut-root-blames-a-rollback.md)
- [A cut was taken off the backup's cap](cut-taken-off-untrusted-cap.md)
- [A recovery never ended while all nodes were dark](dark-recovery-never-ends.md)
- [Late hellos of dead runs kept a recovery from beginning](dead-runs-block-recovery.md)
- [Roots in doubt kept a lowering from nodes that keep their settings](doubt-keeps-a-lowering-from-kept-nodes.md)
- [The retry of a forgotten refusal was applied](dropped-refusal-is-retried.md)
- [An early `--accept-loss` left no leader](early-accept-loss-leaves-no-leader.md)
- [A recovery just before the last epoch was dated up to a day ahead](epoch-a-second-ahead.md)
- [An old cache, or one that an edit had cleared, vouched for rolled-back roots](first-cache-outvotes-later-ones.md)
- [Roots rebuilt on their first day took the file's cap](first-days-rebuild-takes-the-files-cap.md)
- [A flipped bit made a running root take all memory](flipped-bit-eats-running-root.md)
- [In a recovery, floors and caps that did not fit were saved](floors-unchecked-in-recovery.md)
- [A disk that was briefly full led agents back to a replaced cluster](full-cache-takes-old-cluster.md)
- [The backup of the largest state could not be restored](full-state-cannot-be-restored.md)
- [Going back to 0.1.0 by the manual undid a lowering](going-back-raises-cap.md)
- [A raise whose body was held up undid a lowering](interrupted-raise-undoes-lowering.md)
- [A second try that was held up undid a lowering](interrupted-retry-undoes-lowering.md)
- [An accepted loss does nothing if the last disk is that of a new root](last-disk-does-not-vote.md)
- [Old and new roots misread each other, and an upgrade stuck](last-old-root-blocks-going-back.md)
- [A root that was leaving could not restart, though it still voted](leaving-voter-cannot-restart.md)
- [An accepted loss skipped a new root that had the longest log](loss-skips-stopped-new-root.md)
- [A mark that was copied back twice made whole disks count as lost](mark-copied-back-twice-loses-disks.md)
- [A new cluster file or key lost the remembered epoch](new-file-loses-the-epoch.md)
- [A new root's machine brought its rehearsal along](new-root-brings-its-rehearsal.md)
- [Moving the roots lost most records of jobs](new-roots-vote-without-records.md)
- [A cache of 0.4.0 shut a client out](old-cache-shuts-client-out.md)
- [A cluster that a restore had replaced took the nodes back](old-cluster-returns.md)
- [An earlier crash lost a limit's proof from the file](old-crash-loses-proof-of-limit.md)
- [A cluster file from long ago set the cap](old-file-sets-the-cap.md)
- [Images from before format 4 leased an old cap](old-format-images-lease-an-old-cap.md)
- [A plain power cut under a ramp floored nodes that keep their settings](power-cut-under-a-ramp-floors-kept-nodes.md)
- [The commands that `init` printed brought the first cap back](printed-commands-bring-back-the-first-cap.md)
- [Rebuilt roots leased the first day's cap after a power cut](rebuild-after-power-cut-raises-cap.md)
- [Roots built again from the safe copy brought back the first day's cap](rebuild-from-safe-copy.md)
- [Rebuilt roots lease the first cap if nothing remembers the cluster (open)](rebuild-with-no-caches-raises-cap.md)
- [A recovery dropped limits without asking](recovery-drops-limits.md)
- [A recovery did not end while leaders kept changing](recovery-never-ends.md)
- [A cluster that was created again had an epoch up to a day ahead](recreate-dates-epoch-ahead.md)
- [A rehearsal on a retired root won after a restore or an upgrade](rehearsal-after-restore.md)
- [One answer from a rehearsal shut a manager out](rehearsal-keeps-a-manager.md)
- [A cut-off agent followed a rehearsal on a removed root's machine](rehearsal-on-a-removed-root.md)
- [Removed roots took the nodes](rehearsal-on-retired-root.md)
- [A rehearsal took a client's lowering](rehearsal-takes-a-clients-lowering.md)
- [A rehearsed restore took over the machine, and a real one could lose to it](rehearsal-takes-over.md)
- [Rolled-back roots leased an old cap although a cache knew better](removed-leader-hears-no-later-cache.md)
- [A removed root completed a rollback (partly open)](removed-root-completes-a-rollback.md)
- [Each leader weighed a reboot by its own process alone](removed-roots-ticket-skips-the-doubt.md)
- [A replaced root's file lacked the limits' proofs](replaced-roots-lose-proof-of-limit.md)
- [Replaced roots took restarted agents back](replaced-roots-take-nodes-back.md)
- [A restarted agent asked about its epoch too late](restart-waits-for-epoch.md)
- [A restart waited for the check of all records](restart-waits-for-records-check.md)
- [A restarted agent followed the cluster that a restore had replaced](restarted-agent-old-cluster.md)
- [After many restarts, an empty root never got the records](restarts-block-copying.md)
- [A restore ended a quarantine](restore-ends-a-quarantine.md)
- [A restore counted refitted nodes by their old hardware](restore-forgets-refit.md)
- [A restore joined the old cluster and said that it had worked](restore-joins-old-cluster.md)
- [The steps of a restore failed on a new machine](restore-on-new-machine.md)
- [The history shrank a restore's fall](restore-shrinks-its-fall.md)
- [A restore waited for ever, left records behind, or could not be confirmed](restore-that-fails.md)
- [Rolled-back roots and a removed one leased an old cap](rollback-with-no-caches.md)
- [Rolled-back roots blamed the manager](rolled-back-roots-blame-manager.md)
- [A mended rule would have undone saved changes](rules-rewrite-the-past.md)
- [A running root forgot its last records](running-root-forgets-last-records.md)
- [A restore ended a limit when the roots had stopped](second-restore-shortens-proof.md)
- [A second restore stretched a lost limit](second-restore-stretches-lost-limit.md)
- [A backup with suspended jobs could not be restored](suspended-jobs-spoil-backup.md)
- [`restore` refused its backup's own cap, and `confirm` refused halfway](two-refusals-at-the-wrong-time.md)
- [A practice restore took agents unless it was marked](unmarked-rehearsal-takes-nodes.md)
- [Roots that were upgraded from 0.1.0 could refuse different requests](upgraded-roots-refuse-differently.md)
- [A root that had become whole was not asked again](whole-root-is-not-asked-again.md)
- [`why` blamed a manager during a recovery](why-blames-manager-in-recovery.md)
