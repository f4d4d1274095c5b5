# A job that was requeued to another hall paid in its old one

**Found by** an independent test of halls, by a model. After one suspension there, the old hall billed it 179 kJ for 17, out of another job's energy.

**Cause.** A list has the totals of all jobs that were ever suspended. A run that was added for one took the nodes of the job's newest run.

**Fix.** A total adds nothing if all the job's runs here had ended before it began anew, and the list names no nodes. Its rows in `sacct` [add nothing either](job-shrunk-out-of-hall-pays-on.md).

**Cost.** With no `slurmdbd`, a second run is in no record if it loses its start notice, is suspended, and ends before any list.

**Test.** `TestAJobThatIsSuspendedElsewhereGetsNoRunOnItsOldNodes`; on real processes `job-requeued-elsewhere-pays-in-old-hall`.
