# A leader that heard no agent stayed

**Found by** the project's own journal.

**How it showed.** With the way from the nodes to the leader cut, an agent that came up at a new port stayed at its floor. An unknown machine's floor was not reserved either.

**Cause.** Only managers had a say in who leads. [An earlier rule](../../half-failures.md) for agents was taken out, with its half failure in the simulator, because one agent on a lossy link caused an election every 2 s.

**Fix.** A follower says when it hears an announcement that has stayed out of the log for 300 ms. The leader then probes other agents, and hands over to that follower
only if none answers (`root/newcomers.go`). The new leader probes the newcomer at once.

**Tests.** The half failure is back in the seeds and in `TestAHalfFailureCostsNoLeaseAndNoService`. `TestOneAgentThatTheLeaderCannotHearDeposesNobody` guards against the earlier rule's fault.

**Cost.** One more byte in the roots' hellos, and eight probes in half a second while a follower hears such an agent.
