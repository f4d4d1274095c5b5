# Three pods' ends were missed in outages

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| An independent test of the connectors, by a model | A pod that was evicted while the API server was down paid 107 kJ for 21, with no gap | Its stale status counted as a sighting until the kubelet's late report | If the pod's conditions date its stop within an outage, the sightings since do not count |
| A model that read the code | A pod vanished in an outage of all connectors, and its job had another on that node. Its neighbours paid for it | The next connector compared only the job's nodes | `/v1/jobs` has each job's shares, and a smaller one makes that time unsure |
| An independent test of restores, by a model | After a restore, a connector cut a kept record back to the backup, with no gap (`restore-wipes-a-gone-pods-time`) | A notice had replaced the backup's job, so nothing showed a pod that this connector never saw. It also compared the roots' dates with its own clock | Such a job is not dated before the connector's first list |

A job that vanishes whole is ended with no date, so its neighbours [pay only their shares](undated-end-bills-a-newer-sharer.md).

**Left.** Nothing that the connector may read shows a pod that also started in such an outage. A gap for every node would give up far more time that is right.

**Tests.** `TestAStaleStatusAfterAnOutageIsNoSightingOfAnEvictedPod`, `TestAJobIsNotDatedBackIntoTimeThatOnlyTheRootsKnow` and `TestNobodyPaysForTheTimeInWhichAPodMayHaveGone`; on real processes `eviction-in-a-server-outage-pays-on`.
