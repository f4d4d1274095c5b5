# A pod that was resized unseen paid its new share from the outage's start

**Found by** an independent test of the clients, by a model.

**How it showed.** A pod grew from 1 CPU to 7 while no connector ran. It paid 38% too much and its neighbour 62% too little, with no gap.

**Cause.** The next connector took a pod to have had its present requests all along.

**Fix.** A pod's managed fields date its last resize. A connector that knew the old requests changes the share at that date. A new one dates the time before as unsure, which is a gap on that node.

**Tests.** `TestAPodsShareBeforeAnUnseenResizeIsUnsure`; on real processes `resized-pod-pays-its-new-share-too-early`.
