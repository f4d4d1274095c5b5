# A job that was crowded off a node lost its bill there

**Found by** a model that read the code while it fixed other bugs. Past 512 jobs on a node, or 32 that have other nodes too, the oldest one's bill stopped with no gap.

**Cause.** The book followed the state, which [keeps only so many jobs on a node](crowded-node-ends-oldest-job.md).

**Fix.** The state tells the book when a job loses a node only for want of room. A job that still has other nodes keeps that one in its run. If it has none, its run ends, and its end notice or each list that names it moves that end.

**Rejected.** Leaving such runs open. The bound exists because lost end notices would pile them up.

**Cost.** While a job is crowded off all its nodes, `job show` has it as ended, and each list corrects its record.

**A later fix.** With no list for an hour, the book forgot such a run, and the end notice no longer found it. It now stays for as long as the book has room. Time that forgotten jobs may have paid for is a gap. `TestARunThatWasCrowdedOutWaitsHoursForItsEnd` shows it.

**Left open.** The room ends after about 10,000 more jobs have ended within an hour. If the end notice is lost and nothing dates the end, the run ends at its last list with no gap.

**Test.** `TestAJobThatIsCrowdedOffItsNodesIsBilledUntilItsEnd`; on real processes `wide-jobs-end-oldest-bill`.
