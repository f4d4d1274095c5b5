# Neighbours paid for a pod that had vanished unseen

**Found by** an independent test of the connectors, by a model.

**How it showed.** The roots were restored while the API server and the connector restarted. A pod that had been deleted since the backup lost 40 s with no gap, and its neighbour paid for them.

**Cause.** Where the server could not replay deletions, the connector dated each job by the pods that still existed, as if it knew. The roots also charged a job for a whole node while nobody knew if its neighbour ran.

**Fix.** The connector dates such a pod as *unsure*, from its last sighting until the list that lacks it. A new process finds those pods' nodes by comparing with the roots' jobs. The roots make that time a gap on that node, for the job and for its sharers, as they now do for any undated time.

**Tests.** `TestNobodyPaysForTheTimeInWhichAPodMayHaveGone` and `TestASharerDoesNotPayForTimeInWhichItsNeighbourMayHaveRun`; on real processes `restore-and-restart-unbill-deleted-pods`.

**Cost.** `/v1/jobs/dates` has the new field `unsure`. A new process still cannot see a pod that both began and went unseen, or one whose job has another pod on the same node.
