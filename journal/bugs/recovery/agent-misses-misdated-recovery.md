# An agent that missed the end of a misdated recovery stayed at its floor

**Found by** a model, by reading [an earlier fix](old-cluster-returns.md). It was then shown on real processes (`faults/recovery/agent-misses-misdated-recovery.sh`).

**How it showed.** The roots were restored under fast clocks, and again under right ones. An agent that was away until the first date had passed never followed the second.

**Cause.** An agent leaves a higher epoch only while that lies ahead. Later, the true cluster sounds like one that was replaced.

**Fix.** A recovery that hears of such an epoch from a manager keeps it in the log. Welcomes and calls name it, and that one epoch then gives way at any time. A cluster that is not recovering notes none, since it may be the replaced one.

**Options that lost.** The agent could date the epoch by its own clock, but one that booted with a slow clock would then follow replaced roots. Its uptime is safe, and is lost in a reboot.
The second restore could take a still higher epoch, but that would lie ahead too, and give way to any old cluster.

**Cost.** A byte in each welcome and call.

**Left.** Some manager must run on from the misdated cluster into the next. Otherwise nothing shows which of the two came later.

**Test.** `TestAnAgentThatIsAwayUntilAMisdatedEpochHasPassedIsTakenBack`.
