# A job whose first run had no time counted as none

**Found by** an independent check of the promises, by a model. In `books-resize`, seed 31001, `usage` counted 8 jobs of 9.

**Cause.** Dates had emptied the job's first run, so its resumed run counted as the job. The next change to that run marked it as a repeat again.

**Fix.** The job's word is taken only when a run begins.

**Test.** `TestAJobWhoseFirstRunHadNoTimeStillCountsAfterAChange`.
