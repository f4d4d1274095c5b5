# `lab import` dropped an unfinished job's preemptor, and played a step as a job

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** In the manual's export, a job that had been preempted had not yet ended. It was played with no pause, and the job that preempted it was left out for sharing its nodes.
In an export sorted by start, the step `5.0` was played as a job.

**Cause.** `Suspended` was read only for jobs with an end. `.0` was taken for a step only straight after its job's row.

**Fix.** A job with no end is suspended like any other. An id that ends in `.0` is a step if its job is anywhere in the file.

**Tests.** Three cases of `TestFilesOfRealTools`, of which two fail without the fix, and `faults/lab/import-drops-preemptor.sh`.

**Cost.** None.
