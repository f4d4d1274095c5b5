# A job that was requeued and then suspended paid for its old nodes

**Found by** an independent check of a record, by a model.

**How it showed.** With both notices lost, the second run was booked on the first one's node, with no gap: 15 kJ for 60 (`requeued-and-suspended-pays-for-old-nodes`, `requeued-in-a-restore-pays-for-old-nodes`, and `requeued-in-an-outage-pays-for-old-nodes` on real Slurm). 0.4.0 has the wrong nodes too.

**Cause.** The list cut the wait out of the old run. What was left passed for a part of that run, and took its nodes.

**Fix.** It gets the nodes of the list's line, as it already did from accounting.

**Test.** `TestARunThatFollowsALostRequeueIsOnItsOwnNodesThoughItIsSuspended`.
