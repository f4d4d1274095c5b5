# A job's lighter nodes kept watts for good

**Found by** `TestPartSeeds`, at seed 480000000004, once nodes forgot their last jobs. Nodes with steady draws kept 200 to 400 W each that others were owed.

**Cause.** The job's other nodes were throttled and wanted nearly all their ranges. The networks took the light ones for nodes that wait, and kept them nearly as high.
The guard against too high a want covered only idle nodes with no job.

**Fix.** On devices that are not slow, a free node whose draw has stood still for a cycle wants at most two margins more, and one in the rest. The scores of 106 other files moved by at most 0.02 a group.
Of 150 seeds from 480000000000, 1 then broke `reuse`, against 6, and of 300 seeds 5. A guard for idle nodes alone left the lighter ones, and a limit of a tenth of the range was too loose.

**Test.** `TestASteadyNodeOfAJobStaysNearItsDrawWhateverTheNetworksSay`.

**A regression.** A test on real processes then found a parallel job whose nodes step in turn every 8 s. Each was held near its draw and stalled the rest as it rose, so the job lost 10.6% of its work, against 5.1%.
A node now has three cycles if its job has come out of a dip, and the simulated job loses 5.3%. `TestAParallelJobWhoseNodesStepInTurnLosesLittleWork` shows it. Longer phases can still meet the guard. The counts of seeds above are from before this.
