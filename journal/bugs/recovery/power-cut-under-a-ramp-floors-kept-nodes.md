# A plain power cut under a ramp floored nodes that keep their settings

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The roots came back a few seconds before the manager, and every cache was whole. The nodes had kept 190 kW, were then cut to 77 kW, and needed over five minutes to climb back. 0.6.0 cut nothing.

**Cause.** An earlier fix gave a leader in doubt no headroom, so that it would cut a manager that it had already taken. The ramp followed that down, even where the doubt passed before any manager was served.

**Fix.** The headroom is gone only once the leader has served a manager. Until then no watt can move.

**Test.** `TestAPassingDoubtTakesNothingOffARamp`, and the script `power-cut-under-a-ramp-floors-kept-nodes`.
