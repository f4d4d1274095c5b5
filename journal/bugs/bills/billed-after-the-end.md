# A job was billed for time after its end

**Found by** an independent test of the clients, a trial of other tests' leads and an earlier check, all by models.

**How it showed.** A job of 5 s whose nodes heard of its end 30 s late was billed 2,803 kJ for 403, with no gap, and was called throttled for that time. After a restore, a job that had ended
in the lost minutes came back, and was billed until the next notice ended it again.

**Cause.** A tally that ran over 30 s past the end was taken for a sign of a wrong clock, and was not trimmed. Time throttled was only capped at the job's length. A restored job was believed to run.

**Fix.** Every tally is clipped to its run, and a record never measures more than the job had. One that runs over 55 s past the end is not taken, which leaves a gap. The time cut off is taken from
`no_lease` first, and from the other causes in proportion. A job from before a recovery is in doubt until a node is heard to have counted for it throughout, or a scheduler's list has it. If it ends
first, its record stops where it was last known to run, with `end_guessed`.

**Tests.** `TestNothingCountsAfterAJobsEndHoweverLateItsNodesHear` and `TestAJobThatARestoreBringsBackIsBilledOnlyIfItRanOn`; on real processes `waited-30s`, `late-end-overbills` and `restore-bill`.
`TestUnderDrawnFaultsABillIsRightOrShowsItsGap` guards the fit against the auditor. Over 80 seeds, 37 of 1,041 jobs had a gap, and 36 before; no bill was wrong either way.

**Left.** A backup has no counts of running jobs, so one that ended in the lost time has an unknown energy unless a `jobs.db` was kept. `usage` names that time.
