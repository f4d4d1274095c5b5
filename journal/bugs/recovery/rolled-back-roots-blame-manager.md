# Rolled-back roots blamed the manager

**Found by** an independent test of recoveries, by a model.

**How it showed.** All roots came back from images of before a `root add`. The nodes stayed at their floors, `status` said to start a running manager, and `--accept-loss` did nothing (`faults/recovery/rolled-back-roots-blame-manager.sh`).

**Cause.** The leader only dropped the heartbeats of a manager that knew a later list. Its disk still counted as whole.

**Fix.** [Such roots withdraw](removed-root-completes-a-rollback.md), and count their disks as lost. `root list` says why, and `--accept-loss` goes on from them.

**Tests.** `TestAForkWithdrawsUntilItsLossIsAccepted`.
