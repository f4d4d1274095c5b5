# A requeue in an outage billed the time in the queue

**Found by** an independent test of bills, by a model. With no `slurmdbd`, a job was requeued and started again while the roots were down, and ended before the next list. It paid for 40.7 s of 15.

**Cause.** Its first start and its last end made one run, and only a running job was compared with its requeue.

**Fix.** A list cuts an ended run at the requeue that it spans, and `squeue`'s dates then add the second run. Lists also have the older requeues of jobs that have just ended.

**Cost.** Reconciliation also calls `scontrol` once more if a job has ended in the last 5 minutes.

**Test.** `TestARunThatSpansItsRequeueDoesNotPayForTheQueue`; on real processes `requeue-in-outage-bills-the-queue`.
