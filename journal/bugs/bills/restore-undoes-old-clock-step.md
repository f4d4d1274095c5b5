# A restore undid an old step of the clocks

**Found by** an independent test, by a model. A job of 33 s was billed 3,633 s.

**Cause.** The restore's entry was dated while the state was still empty, so it had no steps. The book's time then jumped by all those of the backup.

**Fix.** The leader reads the steps from the backup before it dates that entry. This needs no new format.

**A wrong guess.** At first it added the steps that the root had seen since its start, which counted one twice in the simulator.

**Left open.** A step between a backup and its restore is still forgotten.

**Test.** `TestARestoreKeepsTheStepsThatItsBackupHas`, and on real processes `restore-undoes-old-clock-step`.
