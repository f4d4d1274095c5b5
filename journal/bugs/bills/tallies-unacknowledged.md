# Energy was dropped for good

**Found by** recorded histories under load, by a model, and in this journal.

**How it showed.** With 60% of datagrams lost, some jobs lost their last seconds. A node that changed jobs quickly dropped tallies that it had never sent. A long job was billed no more after its node's 64th guest.

**Cause.** A last tally was sent three times and never acknowledged, an agent kept three, and a root kept 64 for each node.

**Fix.** The leader acknowledges closed tallies to the manager, which passes that on when the agent repeats one. An agent keeps 64 for up to 5 minutes. A root waits that long for a job that lacks some, and sums a running job's old tallies
instead of refusing new ones. An agent that is told to stop closes its tally and sends it.

**Tests.** `TestAClosedTallyIsSentUntilARootHasIt`, `TestAnAgentThatStopsSendsAllThatItHasCounted`, `TestAJobsEnergyIsTheAuditorsThroughLoss` and `TestANodeCountsForAJobAfterAnyNumberOfGuests`; on real processes `loss-drops-energy`, `agent-restart-bill` and `shared-node-stops-counting`.

**Cost.** Two new kinds of message, and about two more datagrams for each node at a job's end. Under an older manager, a new agent repeats each last tally for the whole 5 minutes.

**Left.** An agent that is killed loses what it had not sent, which was [up to 5 s](agent-killed-bill.md).
