# A job that shrank had its new allocation spread over its old nodes

**Found by** an independent test of the connectors, by a model.

**How it showed.** With no fault, a job on shared nodes went from four nodes to one, and its neighbour paid 111 kJ for 81, with no gap.

**Cause.** Accounting's row from before the resize got the allocation that `squeue` lists now, divided by that row's four nodes.

**Fix.** Such a row takes its own allocation from accounting. An allocation is always divided by its own count of nodes, since accounting may not yet know of the resize.
The first fix lost the GPUs of a job that had asked with `--gpus`, as a second tester found (`shrink-drops-the-earlier-gpus`).

**Test.** `TestARowFromBeforeAResizeHasTheShareOfThatTime`, and a row of `TestAJobsShareIsWhatItHoldsOfItsAverageNode`; on a real Slurm `shrink-thins-the-earlier-share`.
