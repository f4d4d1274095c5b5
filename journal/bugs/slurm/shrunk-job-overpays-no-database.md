# With no database, a job that shrank paid for the freed nodes

**Found by** an independent test of the Slurm connector, by a model. A job went from three nodes to one and ended, all between two lists. It paid 151 kJ for 70, with no gap.

**Cause.** `squeue` gives an ended job's last nodes, and the roots used only its times.

**Fix.** If the run has nodes that `squeue` lacks, its time since its last list is a gap. `sacct` fills that, if there is one.

**Rejected,** by reasoning: asking `scontrol` when the job was resized. The connector does not know which ended jobs had more nodes, so it would ask for each.

**Cost.** The nodes that the job kept share that gap.

**The same mistake** made a job that still ran pay for the freed nodes until the next list: 131 kJ for 70 (`shrunk-job-pays-until-list-no-database`, and the same tester's `shrunk-job-takes-next-bill-no-database`). The connector knows those jobs, and now dates their resizes from `scontrol`; see `TestWithNoAccountingScontrolDatesAResizeThatAListHasFound`. It leaves out a job that was ever suspended, since those dates would bill the suspension.

**Test.** `TestAJobThatEndsOnFewerNodesHasAGapSinceItsLastList`; on real processes `shrunk-job-overpays-no-database`.
