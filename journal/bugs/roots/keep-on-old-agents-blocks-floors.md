# `keep` on old agents held up later floors

**Found by** an independent test of upgrades, by a model.

**How it showed.** A device had its new floor, but `floor set` stayed overdue (`faults/roots/keep-on-old-agents-blocks-floors.sh`).

**Cause.** One confirmation covered a node's floor and its hold, and an agent of 0.3.0 never confirms `keep`.

**Fix.** From format 5 on, its manager confirms the floor alone.

**What lost.** The first fix refused `keep` beside old agents. That broke `old-agent-said-to-keep`, where the change must wait for them.

**Tests.** `TestAnOlderAgentHoldsUpKeepButNoLaterFloor`.
