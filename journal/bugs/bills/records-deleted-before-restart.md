# Records that were deleted on every root were gone after a restart

**Found by** an independent test of [an earlier fix](removed-records-dropped.md), by a model, as a suspicion.

**How it showed.** `jobs.db` was deleted under all roots, and they were restarted. `usage` named the lost time, but `backup` exited 0, over the good file.

**Cause.** A deleted file was written again only at the hourly check. At a start, a missing one was taken for a new disk's.

**Fix.** A root looks for its file every 30 s, and as it stops. One that has kept its log and finds the file gone treats it as damaged, so if no root has the past, `usage` and `backup` fail until an operator acts.
The empty file `had-jobs` tells that from an upgrade of the first version, which kept no records.

**Tests.** `TestAFileRemovedWhileOpenIsWrittenAgainAtAStop` and `TestAnOperatorMustAcceptThatEveryFileWasDeleted`; on real processes `records-deleted-restart`.

**Cost.** Whoever deletes the records on purpose must also remove each `jobs.db.damaged` afterwards.
