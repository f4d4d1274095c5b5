# A retired node passed an enforced cap

**Found by** an independent test of the real programs, by a model.

**How it showed.** One of two nodes was retired as the manual says. Their limits added up to 5.4 kW under an enforced 4.4 kW, for good.

**Cause.** An agent with no guard is silent, and a silent node counts at its last grant. `restore` lifted the limits and told nobody.

**Fix.** An enforcing guard keeps its flags beside the original limits. `restore` runs it again in watch mode for 10 s before it writes, so the roots count the node at its highest setting and cut the others first. Refusing while an agent runs was rejected, since the manual's way back to watching restores beside one. A restore takes 10 s longer. It cannot tell the cluster if the agent is stopped or cut off, or if the last guard was of 0.4.0.

**Tests.** `TestTheAgentHearsThatItsNodeIsUncappedBeforeItIs`; script `retired-node-passes-enforced-cap`.
