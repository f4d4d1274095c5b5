# A job that was run again paid for its time in the queue

**Found by** an independent test of bills, by a model. A run of 5 s was corrected to 30 s, and 13 kJ became 77.

**Cause.** Slurm 22.05 writes a later end into a row when a finished or a resized job is requeued. The roots filled the time in, although a notice and a list had dated the end.

**Fix.** From format 5 on, the book marks an end as final once a scheduler's notice, a list or accounting has dated it. A row that spans a final end counts only up to it, and changes no nodes.
An end stops counting if a list shows that the job went on. The connector also drops a row that outlasts the job's requeue in `squeue`, for a first run that the book has forgotten.

**Rejected,** by reasoning: a gap for the disputed time. A gap is node time, and a wait in the queue can last for hours.

**Test.** `TestAccountingCannotLengthenARunWhoseEndIsKnown` and `TestASchedulersNoticeAloneFixesAnEnd`; on real processes `rerun-extends-finished-bill` and `resized-then-requeued-pays-for-queue`.
