# One distant root blocked usage and backups after a restore

Found by an independent test of the jobs' records, by a model.

With one root 200 ms away, `usage` and `backup` failed for good with "still copying". A root that seeks missing
records needs an answer from every root, but gave up after 0.3 s once a majority had answered.

It now waits up to 4 s for all while it seeks records. The cost: with a root paused in that state, the failure takes 4 s.

`TestAFarRootIsAwaitedWhileRecordsAreSought` and `faults/recovery/far-root-blocks-backup.sh` show it.
