# Lessons: the lab, the auditor and the tests

- **Test the judge with doctored records.** The auditor passed [seven kinds of broken run](auditor-passes-broken-runs.md). Two got through because it merged its inputs before it checked them.
- **A judge needs a third verdict.** With only "held" and "broken", runs that it could not judge got one or the other ([entry](auditor-fails-sound-runs.md)).
- **"Throughout 10 s" is easy to dodge by accident.** A job that was fed for 0.3 s in every 8 [starved for 48 s and passed](audit-passes-starving.md).
- **Remove each safety rule, and see a test fail.** [Ten rules](rules-without-tests.md) had no such proof.
- **A wrong import is worse than a refusal.** Columns that the importer did not read changed the meaning of those that it did ([1](import-misreads.md), [2](import-guesses-units.md)).

## All entries

- [The audit owed a job in lockstep watts that it had declined](audit-fails-lockstep-rack.md)
- [The audit owed a job the watts that hung nodes kept](audit-owes-held-watts.md)
- [The auditor took a job's lead for watts that it was owed](audit-owes-lockstep-lead.md)
- [The audit passed a parallel job that had stalled](audit-passes-stalled-job.md)
- [The audit passed a job that starved](audit-passes-starving.md)
- [The auditor failed runs that broke no promise](auditor-fails-sound-runs.md)
- [The auditor passed runs that broke a promise](auditor-passes-broken-runs.md)
- [The connector's tests crashed once in the Go runtime](due-timers-crash-the-race-detector.md)
- [`lab import` dropped an unfinished job's preemptor, and played a step as a job](import-drops-preemptor.md)
- [`lab import` judged readings before it knew their unit](import-guesses-units.md)
- [A supply on standby counted at its last reading](import-idle-supply-counts.md)
- [`lab import` misread files that sites export](import-misreads.md)
- [The lab failed two kinds of run that broke nothing](lab-fails-right-runs.md)
- [The lab fell behind 20,736 nodes, and its meter then lied](lab-fell-behind-a-campus.md)
- [A metered scenario began before its first cut had settled](metered-time-zero.md)
- [The ideal counted a minimum that no node could take](minimum-above-the-range.md)
- [A logger that was left running cost all other nodes' readings](one-late-logger-drops-all-nodes.md)
- [One stray job changed a whole plan](one-stray-job-changes-a-plan.md)
- [A plan left out the energy of jobs that shared a node](plan-drops-sharers-energy.md)
- [Plans of ordinary logs were 25 to 50 points off](plan-misreads-logs.md)
- [One overlap of a second halved a log](plan-one-overlap-halves-the-log.md)
- [`plan` took a node's total power for its job's](plan-takes-a-nodes-total-for-the-jobs.md)
- [A replaced move excused its nodes' jobs for good](replaced-move-excuses-job.md)
- [Ten safety rules could be removed unnoticed](rules-without-tests.md)
- [A seed told removed roots to create a cluster](seed-tells-removed-roots-to-create.md)
- [A test of the lab could lose two disks of three](test-loses-two-disks-of-three.md)
- [Three tests of real processes failed under stalls](tests-that-raced.md)
- [The watch of a hall went on counting nodes that had moved to another](watch-counts-node-that-changed-halls.md)
- [The watch of a hall counted other halls' devices](watch-counts-other-halls.md)
- [The watch called kept settings broken](watch-fails-kept-settings.md)
- [`audit --watch` missed an excess while the cap kept changing, and counted removed nodes](watch-grace.md)
