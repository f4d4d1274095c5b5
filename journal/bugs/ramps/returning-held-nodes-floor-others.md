# Under a ramp, held nodes that came back floored their neighbours

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Half of 64 nodes with a hold were silent for 7 s. When they returned, the others fell to their floors, and the sum then jumped from 77 to 118 kW (`returning-held-nodes-floor-others`). 0.4.0 does the same.

**Cause.** A node that was heard gave its watts up, and the root took them from the offer. They stay held until it acknowledges a grant, so a moment later they counted as stuck, within that smaller offer.

**Fix.** They stay stuck, and off the ramp, until then. A first try only reported them as off the ramp once the kernel called them stuck, which was one summary too late. A second counted all that the node held, and cut others after two takeovers.

**Test.** `TestUnderARampHeldNodesThatReturnCutOthersOnlyToAnEvenShare`.

An independent test of the fix, by a model, showed that it missed agents that had hung, whose first report has the old draw (`woken-held-nodes-floor-others`). A takeover just then passed the ramp in 4 of 33 tries (`takeover-at-a-return-passes-the-ramp`). The held watts now stay off the ramp whatever is reported, and that takeover passed it in none of 24.
`TestAWokenNodesOldDrawPutsNoHeldWattsBackOnTheRamp` shows that part.
