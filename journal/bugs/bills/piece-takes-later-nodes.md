# After a restore, a piece of a run took the nodes of the job's next run

**Found by** the check of the promises (`books-restore`, seed 20215). A job was suspended, requeued and started elsewhere, all after the backup. Dates cut its first run at the suspension, and the second piece was booked on the later run's nodes.
The job that really had those got a gap.

**Cause.** A piece takes its nodes from the stays of the run that it is cut from. The time that only a file had is a stay with no nodes, so the piece fell back on the job's newest run.

**Fix.** It takes the last nodes of its own run. That has only format 6, since old logs must replay as they did.

**Test.** `TestAPieceOfARunThatOnlyAFileHadKeepsThatRunsNodes`. The seed does not fix the timing, so it was not played again.
