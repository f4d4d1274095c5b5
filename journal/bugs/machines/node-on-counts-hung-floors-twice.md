# `node on` counts the floors of hung nodes twice

**Found by** an independent test of recent fixes, by a model. It is still open, and 0.4.0 has it too.

**How it shows.** The floors of 16 hung nodes are raised, and `node on` then names them. The others lose 19 kW until those return.

**Cause.** `resumeRaise` reserves each raise on top of the setting that the node has kept. No fix was tried.

**Test.** Script `node-on-counts-hung-floors-twice`, which is expected to fail.
