# Rows of `sacct` were believed against `squeue`

**Found by** an independent test of bills, by a model. A job whose resumption never reached `slurmdbd` was billed 24 s of 54. One that lost a node while suspended paid 150 kJ for 55.

**Cause.** Only a row's end was checked against `squeue`, and never its suspensions.

**Fix.** A run's suspensions in `sacct` must add up to those that `squeue` implies, give or take the time between the two calls. If `squeue` has forgotten the run, they must at least fit in it.
Otherwise none of its rows is sent. While `slurmctld` has a backlog, the bookmark then stays, since the rows may yet come to agree.

**A wrong guess.** A run's rows were first matched by their start. When a node fails, the second row has the date of the resize there, so the first was still believed. Rows are now chained by the state `RESIZING`.

**Cost.** Such a run is dated as at a site with no database, so it may keep gaps.

**Test.** `TestRowsThatSlurmctldContradictsDateNothing`; on real processes `lost-resume-row-unbills-job` and `suspended-job-loses-node-and-pays`.
