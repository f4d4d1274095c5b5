# One overlap of a second halved a log

**Found by** an independent test of the clients, by a model.

**How it showed.** In an SWF log of jobs that used half of their nodes' cores, one early start made `plan` drop half the jobs (`plan-one-overlap-halves-the-log`). 0.4.0 was right.

**Cause.** [The fix for jobs smaller than a node](plan-misreads-logs.md) took all nodes as shared if whole nodes passed the machine's size at any instant.

**Fix.** They must pass it by 1% of all node time.

**Test.** `TestOneOverlapDoesNotMakeJobsShareNodes`.
