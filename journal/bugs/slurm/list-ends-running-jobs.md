# A reconciliation ended running jobs

**Found by** an independent test of the clients, recreated public bug reports, a trial of other tests' leads and an earlier check, all by models.

**How it showed.** Any user could stop their own bill with `scancel --signal=STOP`. With `PrivateData=jobs`, or a list that was `null`, every job ended. With other names for the nodes, none was saved, and nothing said so.
The newest of 33 jobs on a node was dropped. Of two reconcilers, the slower started a job again with no account. A job whose end notice was lost was billed until the next list.

**Cause.** Whatever `squeue` left out was believed to be over, and its order was believed to be that of the starts.

**Fix.** `squeue` lists all states, in the order of the starts, and only a state that is known to be over ends a job. Its end time dates that end. The command fails if Slurm would hide jobs from its user, and warns if no node matched.
The roots refuse `null`, and a list that matches no node and would end a job. A list that another has overtaken starts nothing.

**Tests.** `TestOnlyAStateThatIsKnownToBeOverEndsAJob`, `TestAUserFromWhomSlurmHidesJobsReconcilesNothing`, `TestAListThatNamesNoRegisteredNodeEndsNoJob`, `TestAnOlderListStartsNoJobThatANewerOneEnded` and
`TestAListDatesAnEndWhoseNoticeWasLost`; on a real Slurm `job-stopped`, `private-data-ends-jobs` and `newest-job-dropped`; and `null-jobs`, `names-differ` and `two-reconcilers`.

**Not done.** Adding STOPPED to the filter would mend one flag of several. Refusing every list that matches no node would fail the unit whenever only unmanaged nodes are busy.

**Cost.** `squeue` prints pending and finished jobs too, and a user other than root calls `scontrol show config` each time. Slurm dates an end to the second, so up to a second more is billed.
