# An accepted loss skipped a new root that had the longest log

**Found by** an independent test of recoveries, by a model.

**How it showed.** A saved lowering was lost, though the disk of a root that booted 10 s later had it (`faults/recovery/loss-skips-stopped-new-root.sh`).

**Cause.** Nothing waited for a root that was only invited. An earlier fix had chosen that, since such a wait once had no message and no way out.

**Fix.** A loss is accepted only once every invited root is heard, or is named with `--without`. `root list` says so.

**Cost.** A recovery needs `--without` for a root that was added and never started.

**Tests.** `TestALossIsNotAcceptedWithoutAReplicaThatWasBeingAdded`. `TestALossIsAcceptedThoughASecondNewReplicaIsDown` demanded the old behaviour, and now demands the wait, the message and the way out.
