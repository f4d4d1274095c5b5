# One tenant's maximum slowed another's pod

**Found by** an independent test of the connectors, by a model (`gpu-pods-maximum-slows-other-tenant`, `head-pods-maximum-slows-newcomer`).

**Cause.** A pod with no GPU did not count as a neighbour of one with GPUs, on purpose, but it may have most of the node's CPUs. And a new neighbour made the connector look again only if the pod beside it had the annotation, though any pod's binds its whole job.

**Fix.** Every other namespace counts. Each job remembers what it asked for as a whole.

**Cost.** A small service of another namespace now lifts a GPU job's maximum. DaemonSets without GPUs still do not.

**Tests.** `TestAMaximumSlowsNoOtherTenant`, which had asserted the exception, and `TestAMaximumFromAPodElsewhereYieldsAtOnce`.
