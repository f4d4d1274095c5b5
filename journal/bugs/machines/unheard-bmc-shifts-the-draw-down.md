# An unheard BMC shifted the reported draw down

**Found by** an independent test of Redfish, by a model.

**Seen.** `status` gave 4 kW to 7.1 kW, where 5.9 kW was measured and 9 kW drawn.

**Cause.** The recorded seconds had such a node at its floor, and `status` at its highest setting. The difference was taken for watts that were counted twice, and came off the measured draw. The seconds' upper bound, by which limits are called met, was too low as well.

**Fix.** The seconds count all that such a machine can draw as unmeasured, and likewise for strays.

**Tests.** `TestAMachineThatMayHaveNoLimitIsUnmeasuredAtAllThatItCanDraw`, and the script `unheard-bmc-shifts-the-draw-down`.
