# A kept record ignored the scheduler's dates

**Found by** an independent test, by a model. After a restore, a job paid for 23 s though its suspension after 8 s was dated.

**Cause.** Of two records of one run from different epochs, the first stood.

**Fix.** From format 5 on, a record with an earlier, dated end is saved as a correction of the kept one.

**Left open.** The kept record stands if the agents have forgotten more of the run than was wrongly charged. [A later fix](kept-records-ignore-more-dates.md) covers a job that is newer than the backup.

**Test.** `TestAnEarlierDateCorrectsAKeptRecord`, and on real processes `kept-record-ignores-dates`.
