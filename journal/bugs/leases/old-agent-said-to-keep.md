# `keep` was enforced on agents that cannot keep

**Found by** a model that had not written holds. Eight nodes ran the agent of f1db4f7. `node set --when-cut-off keep` was "enforced after 43ms", and when they lost control they fell by 10 kW in all.

**Cause.** That agent ignores a grant's new flag but acknowledges the grant, and the manager took that for the acknowledgement of the hold.

**Fix.** A node that should keep acknowledges only by a report which says that it does. The change then names the nodes, and ends once their agents are upgraded. So does a change of their floors meanwhile.
