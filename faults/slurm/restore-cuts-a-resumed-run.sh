#!/bin/bash
# Needs a real Slurm with accounting. In this drawn load, job 1 is suspended and resumed by hand. At the backup its resumed run is in two pieces, which dates join after its end.
# Its bill is then right. The roots are killed and restored, each with its jobs.db, and Slurm is reconciled five times.
# Right (bills.md, "After a restore"; recovery.md: jobs.db has the jobs since the backup): the bill keeps the job's time, or has a gap.
# Wrong: only the first piece is left, so 19 s of 27 are in no record and no gap. It depends on timing, and passes if the backup has the run whole. CONTROL=1 leaves the restore out.
SEED=4 FAULTS=restore:-25:12 LATER=3000 exec "$(dirname "$0")/accounts-through-a-months-end.sh"
