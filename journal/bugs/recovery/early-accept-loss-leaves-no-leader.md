# An early `--accept-loss` left no leader

**Found by** an independent test of recoveries, by a model.

**How it showed.** An old disk accepted a loss while the only whole one, which it did not know, was paused. No root ever led (`faults/recovery/early-accept-loss-leaves-no-leader.sh`).

**Cause.** The old disk waited for all its voters to join. One of them had heard the paused root, and would not.

**Fix.** No loss is accepted while a peer says that it misses a member unknown here. `--without` gives that one up.

**What the first fix missed.** A peer said so only after a second of silence, so a loss that was accepted sooner still left no leader. An empty root now names at once the members that the other's log lacks.
Waiting 1.4 s before any acceptance was built too, and dropped: it slowed every recovery, past the limits of four tests.

**What the second fix missed.** The script failed once more, on a crowded host, with the old disk alone against the other four. The paused root had woken, accepted the loss and invited them.
If the old disk heard that they had joined before it got its own invitation, it took them for foreign. It then ignored the member that their last reports named, but still compared those reports, and accepted the loss too.
Now every report that is compared also counts for missing members. The first suspect, the change to `hasForked`, was innocent: the test fails the same way without it.

**Tests.** `TestAnOldLogAcceptsNoLossWhileAPeerMissesALaterMember`, `TestAnOldLogAcceptsNoLossJustAfterALaterMemberFellSilent` and `TestAnOldLogAcceptsNoLossOnceItsPeersHaveJoinedALaterMember`.
