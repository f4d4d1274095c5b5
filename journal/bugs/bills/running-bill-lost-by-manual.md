# The manual's restore dropped what running jobs had drawn

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After "Changing all keys", all that a running job had drawn before was a gap, though nothing had failed. A change from three roots to five has the same steps.

**Cause.** A backup has only the jobs that have ended. The steps moved each `jobs.db` aside with the log, and with it the only copy of the running jobs' tallies.

**Fix.** The steps keep `jobs.db`, which a restore could always take in. `key-change-drops-running-bill` follows them.

**Rejected.** Putting the running jobs into the backup. A restored root tells that a job had ended from the tallies that it lacks, so old ones could bill a job for time after its end.

**Left.** If every root's file is lost, that time is a gap.
