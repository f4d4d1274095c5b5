# A successor evened nodes out while their floors fell

Two `bmc` nodes had 2,115 and 2,654 W when their floors were lowered under a slow ramp, and their manager was replaced. The successor shared their watts equally, and the draw rose by 400 W for a second.

The ledger holds a node's watts above its floor, so it held only 754 W for the node that still drew 2,654. The 700 W under its old floor were kept out of the sharing as a part of its new share, and not beside the cut that was still settling.
Now a node that owes a lower floor under a ramp asks for no more than it draws. The cap was never at risk, since the old floors stay reserved.

**Test.** `TestAChangeOfFloorsCountsOnceOnARampThoughItsManagerIsReplaced`, whose nodes had been even until [slow nodes came to stay near their shares](../../cost-of-a-move.md).
