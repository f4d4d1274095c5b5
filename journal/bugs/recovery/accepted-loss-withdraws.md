# Roots withdrew just after an accepted loss

**Found by** an independent test of the fixes of recoveries, by a model.

**How it showed.** After `--accept-loss` on a disk from before a change of roots, all roots withdrew for good, in about one run of three (`accepted-loss-withdraws`). A later power cut did the same in three runs of three, if spare managers had caches from before the loss (`power-cut-withdraws-recovered-roots`).

**Cause.** A fix lets a manager show a leader that it lacks a change of roots in its epoch. A replica leads before it has applied the recovery, or replayed it after a restart, so a heartbeat in that moment still matched the old epoch.

**Fix.** The check waits until the leader has applied all that came before its election.

**Test.** `TestALeaderThatHasYetToApplyALossIsNoForkOfTheOldEpoch`, which holds the leader between its election and the recovery.
