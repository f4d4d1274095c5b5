# A pod in another hall left its job on old nodes

**Found by** an independent test of the connectors, by a model.

**How it showed.** While the connector was down, a job moved to another node, and then started a pod on a node that is not registered. It was billed on its old node, with no gap.

**Cause.** The API leaves unregistered nodes out of dates. Two steps then looked alike, so the second passed for no resize, and its nodes were ignored.

**Fix.** From format 7 on, a run that follows a resize with no pause is a resize too.

**Tests.** `TestAJobThatAlsoWentOnInAnotherHallIsBilledWhereItRan`; on real processes `pod-elsewhere-keeps-old-nodes`.
