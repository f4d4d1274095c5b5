# A job that shrank while `slurmdbd` was down paid for the nodes that it had freed

**Found by** an independent test of the connectors, by a model.

**How it showed.** A job started on four nodes and gave back three while `slurmdbd` restarted. It paid 317 kJ for 123, with no gap.

**Cause.** Slurm left the first row running for good. The connector dropped it as a runaway, and the second row alone dates no resize.

**Fix.** A row that is left running ends where the job's next row begins, if that has only some of its nodes and began as it was submitted.
The tester once saw a job that shrank in the second of its submission get a single row. That is not traced.

**Test.** `TestARowThatWasLeftRunningEndsAtTheResizeThatFollows`; on a real Slurm `shrink-in-a-database-outage-pays-for-freed-nodes`.
