# Under a ramp, `keep` nodes dip when the roots return

**Found by** an independent test of holds, by a model. **Open.**

**How it shows.** With a ramp and a mix of `keep` and other nodes, a high job dips from 96 kW to between 76 and 86 for a moment when killed roots return (`ramp-cuts-keeping-nodes-at-return`). Under 0.4.0 it dipped to 54 kW.

**Cause.** The simulator shows it with four `inband` nodes, a high job on the two that keep, a ramp of 30 kW a minute, and roots paused for 8 s. Both enclaves are vacated and given out again.
For 3 ms one is offered all that it holds, 3,099 W, and the other only the rest of the allowance, 1,215 W. The first has most likely given its lapsed watts up while its claim is still fixed at its offer, so they count on the ramp again.

No fix has been tried.

In a hall, a pause of its roots for 7 to 10 s does the same, from 48 to 28 kW (`long-pause-cuts-ramped-keeping-nodes`).
