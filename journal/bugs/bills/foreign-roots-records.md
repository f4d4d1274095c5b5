# A foreign root's records were copied, and waited for

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A root that was started once with a rehearsal's data put a trial job into production's bill (`faults/bills/foreign-root-is-billed.sh`). And a root that had been down at an
accepted loss kept `usage`, `backup` and `root replace` failing for good (`faults/recovery/foreign-root-blocks-backup.sh`).

**Cause.** Only the log knew of lineages. Records were copied from any root with the key, and a period that no root had was given up only once every root had caught up, which a foreign one never does.

**Fix.** A call for records or samples names the caller's lineage, and a root of another refuses it. Such a root counts as one that has nothing, and not towards a majority.

**Tests.** `TestARootGivesItsRecordsOnlyToItsOwnCluster` and `TestRecordsAreNotSoughtOnAForeignRoot`.

**Cost.** An empty root begins to copy only once it has joined the cluster. Records that only a foreign root has are not taken, and their time is named as lost.
A root that is down is still waited for, since it may have them: start it, as it is or empty.
