# Some resizes got the wrong date

**Found by** an independent test, by a model. A job of 4,000 nodes paid for 98,000 node-seconds of 68,000, and a requeued job 157 kJ of 280. [An earlier fix](../bills/shrunk-job-pays-for-freed-nodes.md) had caused both.

**Cause.** A resize that did not fit one request was joined to the one before. And a row whose predecessor Slurm had overwritten was sent with the run's start. The roots took both for true allocations.

**Fix.** A row speaks only for the time since its submission. A run's parts may go in several requests, each with a mark of no length where it was divided.

**Test.** `TestEachResizeOfALargeJobIsDatedAndNoneBeforeItsRow`; on real processes `third-resize-undoes-the-list` and `second-runs-resize-is-backdated`.
