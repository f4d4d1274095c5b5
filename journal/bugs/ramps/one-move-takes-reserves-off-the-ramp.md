# Under a ramp, each move cost busy nodes the quarantines' reserves

**Found by** an independent test of the latest fixes, by a model (`one-move-takes-reserves-off-the-ramp`). It was never released.

**How it showed.** 16 idle nodes were in quarantine. After one node's move, the busy nodes lost as many watts as those reserves, and regained them only at the rate.

**Cause.** The fix for [ceaseless moves](ceaseless-moves-hide-a-fall.md) holds the allowance to what was drawn. But the allowance also pays for reserves, which nobody draws.

**Fix.** A reserve counts as in use. No other node can have it, so it hides no fall.

**Test.** `TestAMoveLeavesAQuarantinesReserveOnTheRamp`.
