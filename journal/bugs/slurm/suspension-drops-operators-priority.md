# A suspension ended an operator's priority

**Found by** a reading of the manual, by a model. The help promised "until the job ends", and the page on Slurm added "or is suspended".

**Cause.** The roots end a suspended job, and its pins went with it.

**Fix.** The last 1,000 pins of ended jobs are kept, as for a job between two pods. A job that says that it has run before gets them back, however late.

**Test.** `TestAnOperatorsPriorityOutlastsASuspension`.
