# A run was split when its user's number became a name

**Found by** a model that read the code. It was a known limit of [an earlier fix](name-lookup-splits-job.md), and was not shown on real processes.

**Cause.** The roots take another user for another job, and the connector hid only a change from a name to a number.

**Fix.** It now hides both.

**Cost.** Such a run stays under the number.

**Test.** `TestAJobWhoseUserWasFirstANumberIsNotStartedAnew`.
