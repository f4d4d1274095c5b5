# Clearing a job away billed it if it had ended in the outage

**Found by** an independent test of bills, by a model. A job of 8 s ended while the roots were down. `job end --reason`, 30 s after the restore, billed it for 40.6 s.

**Cause.** No end reaches the nodes while no root leads, so they kept the job. The book took that as proof that it had run on.

**Fix.** An end with a reason is now treated like a list that lacks the job: it is guessed, whatever the nodes say. Only a list or a new start notice since the restore shows that the job ran on.

**Rejected.** Doing the same for an end that is typed with no reason. The manual does not clear jobs that way, and a site that announces jobs by hand would lose days of energy.

**Cost.** A job that did run on, and ends with a reason before any list, has a gap from the crash. See [the two meanings of one call](one-call-two-meanings.md).

**Test.** `TestAJobThatItsNodesKeptThroughAnOutageIsStillClearedAway`; on real processes `clearing-bills-job-ended-in-outage`.
