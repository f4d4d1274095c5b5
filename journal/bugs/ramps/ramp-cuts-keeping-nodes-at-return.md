# Under a ramp, `keep` nodes dipped when the roots returned

**Found by** an independent test of holds, by a model.

**How it showed.** With a mix of `keep` and other nodes, a high job dipped from 96 kW to between 76 and 86 when killed roots returned (`ramp-cuts-keeping-nodes-at-return`). Under 0.4.0 it dipped to 54 kW. In a hall, a pause of 8 s took it from 48 to 28 kW (`long-pause-cuts-ramped-keeping-nodes`).

**Cause.** There were four, each found by printing every rebalance once the one before was mended.

1. A manager gave up its lapsed watts, and was replaced before the cut had been confirmed. Those watts were then out of reach, and counted on the ramp again.
2. A new leader has heard no enclave. If their holdings passed the allowance by a single watt, the cap's level was the lowest, and the circuits halved every part's offer.
3. Once lapsed watts were freed, what was left passed for lapsed too, though it was all kept. The allowance followed those wants down.
4. The manager and the root each told of the same fall. With no holds that ends at zero either way, but here it took watts that were being drawn.

**Fix.** Fallen watts stay off the ramp while their enclave is unheard. A limit that can move nothing has the highest level. Kept watts never count as lapsed, and no fall takes those that are drawn. A first try kept every undrawn cut off the ramp. It let the draw jump when the cut was for a rising floor.

**Test.** `TestUnderARampTheRootsReturnTakesNothingFromAHighJobThatKeptItsSettings`, `TestALimitThatCanMoveNothingHoldsNoCircuitBack` and `TestWhatNodesKeepStaysOnTheRampThroughAnOutage`.
