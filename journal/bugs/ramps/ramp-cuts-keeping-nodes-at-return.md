# Under a ramp, `keep` nodes dip when the roots return

**Found by** an independent test of holds, by a model. **Open.**

**How it shows.** With a ramp and a mix of `keep` and other nodes, a high job dips from 96 kW to between 76 and 86 for a moment when killed roots return (`ramp-cuts-keeping-nodes-at-return`). Under 0.4.0 it dipped to 54 kW.

**Cause.** Not traced. The ramp's budget after the outage may lack the watts that were kept. No fix has been tried.

In a hall, a pause of its roots for 7 to 10 s does the same, from 48 to 28 kW (`long-pause-cuts-ramped-keeping-nodes`).
