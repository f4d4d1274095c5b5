# A backup dropped records that were removed but still open

Found by an independent test of the jobs' records, by a model.

With `jobs.db` deleted under every running root, `backup` succeeded with no records, over the good file.
The check before a backup called a removed file damaged and closed it, though the open copy was whole.
No `jobs.db.damaged` was left to make the backup fail.

The check now writes the open file back under its name, and checks that copy. This needs room for a second
copy; without it the check fails and the file stays open. Restarts came [later](records-deleted-before-restart.md).

`TestAFileRemovedWhileOpenIsWrittenAgain` and `faults/recovery/backup-drops-unlinked.sh` show it.
