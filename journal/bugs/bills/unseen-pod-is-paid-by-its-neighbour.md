# A pod that came and went in a long outage was paid for by its neighbour

**Found by** an independent test of Kubernetes, by a model. It stood as a known issue.

**How it showed.** With the only connector down and the API server restarted, a neighbour paid 131 kJ where it owed 87, with no gap.

**Cause.** Such a pod is in no list, and the API server could replay nothing. Events had been set aside because they cannot date a pod. But a gap needs no dates.

**Fix.** When a replay fails, the connector lists the kubelets' `Started` Events. A pod that started in the outage, and that it knows in no other way, may have had any share of its node until the outage's end. That time is a gap for it and its neighbours, and other nodes keep their exact bills.

An independent test of this fix, by a model, found two new bugs, which I had expected to be too rare to matter. After a restore, a new connector took every pod since the backup for unseen, and turned kept bills into gaps (`events-wipe-kept-bills-after-a-restore`). `/v1/accounting` now says when the cluster was last recovered, and no Events are read for a bookmark from before that. And a static pod or a replaced DaemonSet's made a gap for its node's tenant (`static-pods-event-unbills-its-node`). Such a pod is now known by the name of a listed one.

**Cost.** The connector needs `list` on Events, and reads them for up to 20 s before its first list of jobs. A pod whose Event was dropped is still missed. No real kubelet was met: the script writes the Event as its source code does.

**Test.** `TestAPodThatCameAndWentInALongOutageIsAGapForItsNeighbourAlone`, `TestEventsAreNotReadForTimeThatARestoreHasLost`, and the script `unseen-pod-is-paid-by-its-neighbour`.
