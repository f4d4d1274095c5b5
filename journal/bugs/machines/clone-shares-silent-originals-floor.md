# A clone on port 0 shared its silent original's floor

**Found by** an independent test of the real programs, by a model.

**How it showed.** Eight paused machines were cloned behind the same IP address. The settings came to 149.6 kW under an enforced 140 kW.

**Cause.** An agent on port 0 accounted for any new port, and a clone's files do not differ from its original's.

**Fix.** Such an agent binds its last port again, so it accounts for no new one, just like an agent on a fixed port. The exception is a port that another agent on the same devices now has, which a lock shows. [An earlier entry](copy-passes-for-a-move.md) rejected this for two costs, and both are avoided: a note that names no port accounts for any, and so does splitting or merging agents. The cost that remains is a second floor, until `node off --spare`, if another program or a NAT takes the port while the agent is down. A clone of an agent that is still running, or whose port was ever changed, still passes for its silent original.

**Tests.** `TestOnlyAnotherAgentOnThisMachineAccountsForALostPort`; script `clone-shares-silent-originals-floor`.
