# A requeued job paid for its slow epilog

**Found by** an independent test of the connectors, by a model.

**How it showed.** A job was requeued while the roots were down, and one node's epilog took 25 s. It paid 177 kJ for 52, with no gap.

**Cause.** The list dated the end by the job's new submission. Slurm sets that only once the last epilog is over, and keeps no other date.

**Fix.** Where Slurm has an epilog, or does not say, the list marks that end as only the latest possible. The time since the list before is then a gap until accounting dates it, also if the job has started again.
Without `slurmdbd`, that costs a gap of up to one reconciliation for each requeue whose notice was lost.

**Test.** `TestAnEpilogPutsTheDateOfARequeueInDoubt` and `TestARequeueOfUnknownDateLeavesAGapThoughTheJobHasStartedAgain`; on a real Slurm `requeued-job-pays-for-a-slow-epilog`.
