# `plan` took a node's total power for its job's

**Found by** an independent test of `plan`, by a model.

**How it showed.** A column `total power (W/node)` was divided among the nodes (`plan-takes-a-nodes-total-for-the-jobs`). 0.4.0 read it rightly.

**Cause.** A fix took any name with `all` or `total` for a sum over nodes.

**Fix.** Those words count only together with `nodes`.

**Test.** `TestAQueueHasItsJobsWaitsAndMeasuredPower`.
