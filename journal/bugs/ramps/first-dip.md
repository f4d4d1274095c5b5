# A job's first dip comes back at once

**Found by** an independent test of the limits, by a model.

**How it showed.** 512 `bmc` nodes dip from 2.5 kW to 1.3 kW for one second. The draw falls from 1,279 kW to 665 kW, and is back whole in an instant (`first-dip`).

**Cause.** The sensor's reading, the write and the settling take about 3 s. In the simulator the draw begins to fall a second after the dip has ended, and rises at the rate from then on.

**Why it is open.** A cap is an upper bound. For the node to draw 2.5 kW before the dip, its setting must be that high. Nothing tells the dip from a steady job until it has begun, and a
cut that is sent at that very instant needs a `write` and a `settle` to bind, which is 1.5 s. So the only controller that bounds this rise holds every job within one step of the ramp above its floor.

**After a takeover** every job's next dip was a first one. The successor knew of no dip, so a node that was held at 1.3 kW took 0.9 kW back from the others. That is fixed:
an agent whose job has fallen in the last five minutes says so in its first report, and the new manager holds it at the setting that it finds, to rise from there at the rate.

**Tests.** `TestANodeThatHasDippedStaysLowThroughATakeover`, and `faults/ramps/first-dip.sh`, which is expected to fail.
