# A cut-off agent followed a rehearsal on a removed root's machine

**Cause.** To an agent that missed the removal, the rehearsal [equals a true restore](../../same-histories.md).

**Fix.** `restore --rehearse` makes roots that exchange no datagram.

**Tests.** `TestNoNodeFollowsARehearsalOnTheRealRootsMachines` and `marked-rehearsal-takes-a-cut-off-agent`.
