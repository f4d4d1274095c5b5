# A restore forgot the meter's readings since the backup

**Who found it.** An independent test of recovery, by a model.

**How it showed.** Every root had kept its `jobs.db`, but `status` gave the backup's highest quarter hour.

**Cause.** The readings were only in the log's state.

**Fix.** Each root copies the minutes and quarter hours into `jobs.db`, as it does the limits' proofs. After a recovery the leader puts back what any root's file has and the log lacks. The quarter hour of the restore is summed again from its minutes.

**Test.** `TestARestoreKeepsTheMetersReadingsIfOneRootKeptItsFile`, `TestWhatWasLostIsPutBackBesideWhatCameSince`, and `restore-forgets-the-meters-peak`.

**Cost.** An entry of format 7. Roots that crash lose up to 30 s of readings, as they do of the draw.
