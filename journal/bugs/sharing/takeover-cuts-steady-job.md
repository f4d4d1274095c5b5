# A takeover cut a steady job by a tenth

**Found by** an independent test of reuse, by a model.

**How it showed.** On `bmc`, a busy job went from 99 kW to 88 for 3 to 5 s when a waiting manager took over (`takeover-cuts-steady-job`).

**Cause.** The successor had no readings, so it searched for a light job's demand from near the top of its range.

**Fix.** A node's first report carries its want by the manager before. For two round trips the successor asks for little more, unless the node draws more or its job changes.

**Test:** `TestATakeoverTakesNoWattsFromASteadyJob`.
