# A refused list left a job on nodes that it had given up

**Found by** an independent test of the connectors, by a model.

**How it showed.** A list was too long, since it had 2,600 jobs on other nodes. A job that had shrunk while the connector restarted kept its old nodes.

**Cause.** In place of a list, the connector sent notices only for new and ended jobs.

**Fix.** After a start, a takeover or a restore it sends one for every job.

**Tests.** `TestAJobThatShrankUnseenGetsANoticeIfItsListIsRefused`; on real processes `refused-list-leaves-old-nodes`.
