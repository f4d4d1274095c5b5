# An early `--accept-loss` left no leader

**Found by** an independent test of recoveries, by a model.

**How it showed.** An old disk accepted a loss while the only whole one, which it did not know, was paused. No root ever led (`faults/recovery/early-accept-loss-leaves-no-leader.sh`).

**Cause.** The old disk waited for all its voters to join. One of them had heard the paused root, and would not.

**Fix.** No loss is accepted while a peer says that it misses a member unknown here. `--without` gives that one up.

**Left.** A peer says so only after a second of silence. If the loss is accepted sooner, the old disk must be emptied by hand.

**Tests.** `TestAnOldLogAcceptsNoLossWhileAPeerMissesALaterMember`.
