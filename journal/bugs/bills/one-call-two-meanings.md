# After a restore, `job end` has two meanings

**Found by** a model that read the code while it fixed other bugs. A script that clears a job away with no reason bills it until then. And a job that ran on, and ends with a reason, has a gap since the crash.

**Cause.** The call says that the job is over, and not since when.

**Why no rule can be right.** Take two histories. In one the job ends while the roots are down, and is cleared away at time T. In the other it ends at T. The backup, the files, the nodes' grants and the call are the same in both, but the right bills differ. Only the draw may differ, and a job that waits draws as little as an idle node.

**What was tried.** [Believing no such call](restored-job-billed-after-reboot.md) dropped the energy of [jobs that ran on](revived-end-unbilled.md), and believing all of them [billed cleared jobs](clearing-revived-job-bills-it.md). The reason now picks the meaning.

**A second attempt** looked for one rule for all three scripts.

- Charging up to the call, until a list or a date says otherwise, mends two of them. It breaks `clearing-bills-job-ended-in-outage` and `clearing-revived-job-bills-it`, whose bills are then too high with no gap.
- Believing the call if a `jobs.db` has the job as running at the crash still breaks the first of those.
- Believing it after an hour would only move the error to a job that is cleared away the next day.

These were compared with the scripts, and not built. What was built is that [the measured energy is kept](doubt-outlasts-agents-memory.md), so a date now bills it even if the agents have forgotten.

**Left open.** A caller who means the other gets the wrong bill. A list settles it beforehand, as does a repeated `job start`, and `/v1/jobs/dates` corrects it for an hour.

**Fix.** A job that ended before the restore, and one that ran on while its agents restarted, leave the same data. So the caller says which: `job end` for "just now", and `job clear` for "long over".
From format 6 on, neither a reason nor a terminal counts. The scripts that cleared a job with `job end` now say `job clear`, with the same bounds. The cost is that a script which still clears with `job end --reason` bills the job until that call.

**Test.** `TestAReasonChoosesTheBillInFormat5Alone` and `TestAPersonWhoClearsARevivedJobAwayDoesNotDateItsEnd`; on real processes `script-clears-revived-job-and-bills-it` and `end-with-reason-drops-energy`.
