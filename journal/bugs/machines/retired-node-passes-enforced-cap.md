# A retired node passed an enforced cap

**Found by** an independent test of the real programs, by a model.

**How it showed.** One of two nodes was retired as the manual says. Their limits added up to 5.4 kW under an enforced 4.4 kW, for good.

**Cause.** An agent with no guard is silent, and a silent node counts at its last grant. `restore` lifted the limits and told nobody.

**Fix.** An enforcing guard keeps its flags beside the original limits. `restore` runs it again in watch mode for 10 s before it writes, so the roots count the node at its highest setting and cut the others first. Refusing while an agent runs was rejected, since the manual's way back to watching restores beside one. A restore takes 10 s longer.

**What that missed.** It went on though the agent was stopped or cut off (`retired-unheard-node-passes-cap`), or a lost part kept the guard from starting (`restore-with-a-lost-part-gives-no-notice`). It now waits for the cluster's answer, and refuses without one. A manager serves only the hardware that the roots have on record, so a grant is that answer. A removed machine gets no grant, so the leader tells its agent.
A node whose agent has never run is still restored at once, since its guard cannot tell it from one that is in no cluster. A node whose cluster is gone needs `--no-notice`.
An answer does not show that there is room, so `restore` still passes the cap beside a hung node (`restore-lifts-limits-with-no-room`, which is expected to fail). No fix was tried.

**Tests.** `TestANoticeFailsUnlessTheClusterAnswers`, `TestANodeOfAClusterIsNotRestoredWithoutNotice`, `TestTheAgentHearsThatItsNodeIsUncappedBeforeItIs`; script `retired-node-passes-enforced-cap`.
