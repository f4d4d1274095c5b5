# A new cluster recorded a fall

**Found by** an independent test of recovery, by a model (`new-cluster-records-a-fall`). The history said that all nodes fell as the roots were recovered, though none had had a lease.

**Cause.** The wait for a first cap was taken for a recovery.

**Fix.** The watcher of falls skips that wait.

**Test.** The script, which CI runs.
