# On `redfish`, a new parallel job's first waits passed for its need

A high job of 29 nodes in four places was owed over 16% of its range for 88 s. It was found by a model, in a simulated `metered-campus` of 2,560 nodes.

**Cause.** It began on unequal settings. The nodes that were read first waited for the others, so its need counted as partly known, and its guess stopped at 59% of the range. There its waits hid its hunger.

**Fix.** If a straggler shows in a job's first six beats, nothing counts as known. That run then kept `reuse`, which it had broken twice. It was played once, together with a change for idle nodes.

**Test.** `TestANewJobsWaitsShowNoNeedOnceItsStragglerIsSeen`.

**What is left.** The other seed that we played broke `reuse` for an unannounced parallel job of 8 nodes, which was not traced or played again. The whole campus has not been played since.
