# Dates added a run again beside its kept record

**Found by** an independent test of the fixes to bills, by a model. After a restore, a job that had been suspended had 250 node-seconds for 150. 0.4.0 was right.

**Cause.** Dates cut the revived run in two. The second part already had a kept record, which the book had not reopened because it had a gap.

**Fix.** When the leader meets such a record, it empties a run of the same job that is all gap and lies mostly within it.

**Rejected,** by reasoning: never cutting a run in the lost time. The second part would then be missing wherever no file has it.

**Cost.** The double shows until the leader next reads the kept records, usually within a second.

**Test.** `TestDatesAddNoSecondRunBesideAKeptRecordWithAGap`; on real processes `dates-repeat-a-kept-resumed-run`.
`dates-repeat-a-running-jobs-kept-run` has a job that runs on through the restore.
