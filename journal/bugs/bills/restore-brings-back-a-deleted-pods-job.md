# After a restore, a job that had ended came back as unsure

**Found by** an independent test of these fixes, by a model, before they were released.

**How it showed.** A job ended after a backup, and its pod was deleted. After the restore it got a second run, and the next job on its node lost measured energy to a gap.

**Cause.** A new connector with no replay dated every job of the roots that it lacked as unsure, though a kept record had its end.

**Fix.** It does so only for a job that still has pods. The list ends the others with no date, as before, and the roots use what they have kept.

**Tests.** `TestAJobThatVanishedWholeTakesNothingFromTheNextOnItsNode`; on real processes `restore-brings-back-a-deleted-pods-job`.
