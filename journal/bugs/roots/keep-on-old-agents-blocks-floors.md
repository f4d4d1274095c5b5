# `keep` on old agents held up later floors

**Found by** an independent test of upgrades, by a model.

**How it showed.** A device had its new floor, but `floor set` stayed overdue (`faults/roots/keep-on-old-agents-blocks-floors.sh`).

**Cause.** One confirmation covers a node's floor and its hold, and an agent of 0.3.0 never confirms `keep`.

**Fix.** A manager says when it serves such agents, and `keep` is then refused for its enclaves.

**What lost.** A second confirmation would change the log and every roster, for one step of one upgrade. Versions are only text, and builds from a clone all look alike. One report with a bare draw is no sign either, since a new agent sends those at its start.

**Tests.** `TestKeepIsRefusedBesideOlderAgents` and `TestAnAgentIsTakenForAnOlderOneOnlyAfterItsStart`.
