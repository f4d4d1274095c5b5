# A restore's notice shut out the agent

**Found by** an independent test of recent fixes, by a model.

**How it showed.** With the packaged users, `sudo wattlease-guard restore` left 5.4 kW under an enforced 4.4 kW.

**Cause.** Only the unit runs the guard in the agent's group. `restore` made the socket in root's, so the agent could not connect.

**Fix.** The guard remembers its group with its flags, and `restore` gives the socket to that group.

**Tests.** `TestTheAgentHearsThatItsNodeIsUncappedBeforeItIs`; script `restore-notice-shuts-out-the-agent`.
