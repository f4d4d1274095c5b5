# A second loss, or a file that was corrected late, locked the admin out

**Found by** an independent test of the fix in [journal/bugs/access/accept-loss-locks-out.md](accept-loss-locks-out.md), by a model.

**How it showed.** The named admin was replaced during a recovery, and a second loss was accepted before `token confirm`. No token worked until the survivor was restarted
(`faults/access/second-loss-locks-out.sh`). The same followed if the file was corrected only after a recovery (`faults/access/admin-named-late.sh`).

**Cause.** A root read the cluster file only when the tokens first came into doubt.

**Fix.** It reads the file at each new epoch, and once a second while they stay in doubt (`followAdmin`).

**Test.** `TestARootThatKeepsRunningTrustsTheAdminThatItsFileNowNames`. **Cost.** None.
