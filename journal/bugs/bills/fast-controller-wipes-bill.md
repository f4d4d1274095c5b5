# A fast clock on Slurm's controller wiped a bill

**Found by** an independent test, by a model. With a clock 3 s ahead, a job was billed 24 s of 56.

**Cause.** Its submission by Slurm's clock was compared with its start by the roots'. It passed for requeued, and was ended at its start.

**Fix.** If any job seems requeued, reconciliation asks the roots for their time, and compares by one clock.

**Rejected,** by reasoning: allowing for a slow controller too. After a step forward of the roots' clocks alone, every running job would then seem requeued.

**Cost.** One more call in such a reconciliation.

**Test.** `TestAFastClockMakesNoJobSeemRequeued`, and on real processes `fast-controller-wipes-bill`.
