# Dips shorter than a sensor's window swing past a band (open)

**Found by** an independent test of the limits, by a model.

**How it showed.** 64 `bmc` nodes dip by 122 kW for half a second in every 4.3 s. Under a band of 60 kW they come back whole each time (`short-dips-swing-past-band`).

**Cause.** The sensor gives the mean of a second. It reads the same for this job as for one that dips by 61 kW for a whole second, which the band nearly allows.

**What failed.** The manager took any dip that lowered at most two readings for the deep kind: five times as deep as it was read, down to the floor.

| length of the dips | steepest rise beyond the rate, in the simulator | with that rule |
|---|---|---|
| 0.3 s | 122 kW | 65 kW |
| 0.5 s | 122 kW | 64 kW |
| 0.9 s | 92 kW | 72 kW |
| 1.5 s | 70 kW | 70 kW |

The script passed. But the rule also cuts jobs whose dips are shallow and about a second long, and swings within a band must cost nothing. Seed 2500000000006 lost 12% of its draw, so the rule was taken out.

**Not tried.** Only a change of the setting tells the two jobs apart. A dip lacks its length times its depth, so the same dip under two settings gives its length.
The watts of such a trial would have to stay on the ramp until the next dip.

The readings also hold a weaker clue. A dip of half a window lowers two of them only half of the time, and one of a whole window nearly always. That needs about ten dips, and tells nothing of a job that is in step with its sensor.

**Test.** `faults/ramps/short-dips-swing-past-band.sh`, which is expected to fail.
