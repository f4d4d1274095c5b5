# A ramp wore a steady parallel job down (open on quick devices)

**Found by** an independent test of the sharing, by a model.

**How it showed.** With no fault and far under the cap, a parallel job on `bmc` devices sank from 2.6 to 2.3 kW a node under a ramp, and lost 19% of its work. 0.6.0 lost under 2%.

**Cause.** The fix for [ceaseless moves](ceaseless-moves-hide-a-fall.md) held the ramp to what had lately been drawn. Nodes that wait for each other draw less than they need, so each cut lowered the draw again.

**Fix.** That bound applies only while watts are in transit, which is when the wants can mislead. The job then lost 3.5% in one run, and the 800 ramp seeds from 2200000000000 still pass.

**Still open.** In the simulator such a job sinks whether or not the bound applies: to 2.1 kW on `bmc` with 2% of noise, as on 41bfba6f, and to 1.4 kW on `inband` with 1%. On real processes it sinks to 1.45 kW on `inband` within 10 s, under 0.6.0 too (`ramp-wears-a-job-on-quick-devices-down`). That is not traced. Each dip of the wants probably leaves the ramp at once, and comes back only at its rate.

**Test.** On real processes `ramp-wears-a-steady-parallel-job-down`. In CI, `TestARampKeepsWantedWattsThatAreNotDrawnUnlessSomeAreInTransit`.
