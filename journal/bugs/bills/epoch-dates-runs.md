# Jobs' records took a recovery's epoch for its date

**Found** by a review of the code, by a model, and shown by a unit test.

**How it showed.** After a restore whose epoch lay in the future, a job that was resumed by hand got no run for that time. A run that went on through the restore had no part after it, which a kept `jobs.db` needs.

**Cause.** An epoch must outrank the one before, so it is not the time if that one was misdated.

**Fix.** The state keeps the recovery's date. A suspended job keeps the epoch of the list that named it, and that is only compared for equality.

**Test.** `TestAnEpochInTheFutureDatesNoRun`.

**Cost.** A job that is suspended in a backup is billed again only from the first list after the restore.
