# A job's oldest shares were replaced by later ones

**Found by** an independent test of the connectors, by a model.

**How it showed.** After a connector's outage, a job that had changed 72 times made its neighbour pay half of 30 s in place of an eighth, with no gap.

**Cause.** The book kept a run's last 64 shares, and applied the oldest of those to all earlier time. It likewise counted a run on all the nodes of the stays that it had folded together. It also ignored a late share for any sum that began over ten minutes before.

**Fix.** It keeps up to 256 shares and stays while they are under ten minutes old. Time that it has forgotten is a gap for all sharers if it is counted again, and `status` says so. A late share applies to all of its time.

**Tests.** `TestANeighbourNeverPaysByStakesThatWereForgotten`; on real processes `many-changes-bill-the-wrong-share`.
