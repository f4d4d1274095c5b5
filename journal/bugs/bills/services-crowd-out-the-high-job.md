# Small services pushed a high-priority job off its nodes

**Found by** an independent test of the connectors, by a model.

**How it showed.** 100 Deployments started a replica each on a high job's two nodes. The job was shown as ended, and slowed like a normal one.

**Cause.** A node keeps 32 jobs that have other nodes too, and kept the newest.

**Fix.** From format 7 on it drops the lowest priority first, then jobs with no GPUs, and only then goes by age. A list that does not fit gives out room in the same order.

**Tests.** `TestNewerServicesCrowdOutNoJobOfHigherRank`; on real processes `services-crowd-out-the-high-job`.

**Cost.** A high job whose end notice is lost keeps its nodes' priority until the next list, however many normal jobs follow it. A list that does not fit is read twice.
