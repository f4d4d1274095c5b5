# After a restore, a job lost its bill to a doubt about an earlier one

**Found by** an independent test of these fixes, by a model, before they were released.

**How it showed.** A job left a node after a backup, and ran on elsewhere. After the restore, a later job that had that node alone got a gap for its measured energy.

**Cause.** A new connector with no replay dates the first job as unsure there since the backup's bookmark, which may be hours back.

**Fix.** A doubt that began before a restore does not reach the jobs that began after it did.

**Tests.** `TestADoubtThatARestoreHasWidenedSparesTheJobsThatBeganSince`; on real processes `restore-unbills-the-job-after-a-shrunk-one`.

**Cost.** If the vanished pod really did share the node with such a job, that job pays for both, as in 0.6.0.
