# Kept records still ignored dates

**Found by** an independent test of restores, by a model. After a restore, one job paid 465 kJ for 200, and another paid for its suspension.

**Cause.** A kept record was corrected only for an earlier end, and only if the backup had its run.

**Fix.** Less node time also corrects it. And the runs of the kept records from the hour before the restore go back into the book, where any date reaches them.

**Left open.** A record with a gap is not put back, since it may have had a guest that nobody remembers.

**Test.** `TestDatesCorrectAKeptRecord`; on real processes `kept-record-ignores-resize` and `newer-kept-record-ignores-dates`.
