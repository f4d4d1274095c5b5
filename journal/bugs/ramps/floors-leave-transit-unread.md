# Lower floors cost slow nodes watts under a ramp

**Found by** an independent test, by a model. It came with the fix for [moves that hid a fall](transits-hide-a-fall.md).

**How it showed.** Half of 256 steady `bmc` nodes had their floors lowered under a ramp. About 7 kW stayed away, and came back only at the rate (`lower-floors-cost-bmcs-watts`).

**Cause.** Until a lower floor is acknowledged, the old one stays reserved beside the headroom that replaces it, so nodes are cut for a moment. A slow sensor shows that up to 2 s later, and the wants then dip by 2%.
The change had left transit half a second after its last acknowledgement, so the allowance followed that dip.

**Fix.** A change of floors that has ended stays in transit for two `settle`s more. For that time it counts only under the cap, like a move, so it cannot hide a lowering.

**Tests.** `TestSlowNodesKeepTheirDrawUnderARampWhenTheirFloorsAreLowered`, and the script. The same 7 of the 1,500 seeds from 2,200,000,000,000 fail with and without the fix.

**Cost.** On `bmc`, a change of floors can hide a fall of the wants for 2 s longer.
