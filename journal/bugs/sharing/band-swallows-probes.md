# On slow devices, rising jobs got their watts too late

**Found by** a whole run of the fault scripts: `unannounced-slow-parallel-job-waits`, `unannounced-stairs-leap-in-full` and `parallel-job-keeps-setup-watts` had all been right before.

**Causes.** Retrained weights had lost cases that no lesson had. The band kept a node from a probe that was narrower than itself, and kept low nodes from the cuts that paid for probes. An idle node was blind for most of a cycle.

**Fix.** [slow-climbs](../../slow-climbs.md) has each part, and what it gains.

**Tests.** `TestSlowNodesFindARiseAtAnyPointOfTheCycle` and `TestAnIdleSlowNodeHasItsMarginForMostOfACycleUnlessWattsAreScarce`.
