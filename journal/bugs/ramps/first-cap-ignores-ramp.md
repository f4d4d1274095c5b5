# The first cap after a recovery ignored its ramp

**Found by** an independent test, by a model.

**How it showed.** With no cap named, `cap set 190kW --ramp 10kW/min` took the machine from 77 to 190 kW in a second, and the history gave the ramp.

**Cause.** There was no cap to start from, so the ramp was dropped.

**Fix.** It starts from the floors. While the recovery still holds the nodes there it is refused, since it would run out unused and end in the same step.

**Tests.** `TestTheFirstCapAfterARecoveryRampsFromTheFloors`, and `faults/ramps/first-cap-ignores-ramp.sh`.
