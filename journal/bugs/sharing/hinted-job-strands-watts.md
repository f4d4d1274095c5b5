# The lockstep hint kept watts on nodes that never drew them

**Found by** an independent test of reuse, by a model.

**How it showed.** Twenty I/O ranks that drew 1.5 kW were held at 2.6 kW, so 7% of the cap lay undrawn (`hinted-job-feeds-idle-ranks`). A job of uneven nodes left 3% (`hinted-uneven-job-strands-watts`).

**Cause.** A lift to the job's median is withdrawn when it goes unused, but the hint turned that off.

**Fix.** The exception is deleted. [Room above the draws](parallel-job-held-back.md) now keeps waiting nodes from being cut.

**Test:** `TestTheHintStrandsNoWattsOnLightNodes`.
