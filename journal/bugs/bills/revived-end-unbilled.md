# A job that ran on through a restore lost its bill

**Found by** an independent test of [an earlier fix](restored-job-billed-after-reboot.md), by a model. That fix had caused it.

**How it showed.** The agents restarted during a restore, and the job's epilog reported its end before the first list. The record then ended at the backup, and the energy that `job show` had just given was gone.

**Cause.** Any end of a job that was still in doubt was taken for the clearing away of a job that had ended in the lost time.

**Fix.** An end notice dates the end, unless a node has shown that it had left the job before the restore: its first tally opened afterwards, and names a previous job. A list that lacks the job still ends it where it was last known to run.

**A wrong guess.** Believing every end notice would bill the job of `restore-bill`, which an operator clears away by hand.

**Test.** `TestAnEndNoticeShowsThatARestoredJobRanOn`; on real processes `revived-end-unbilled`.

**Cost.** If the agents restarted, nothing tells an operator's `job end` of a job that is long over from a true notice, and the job is billed up to it.
