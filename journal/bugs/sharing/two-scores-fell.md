# Two scores are under their old bounds (open)

**Found by** independent reviews of [loosened checks](../../reviewed-checks.md), by a model.

**How it shows.** A job in lockstep that dips loses 4.7% of its work, against a bound of 4 (`lockstep-job-with-dips-loses-work`). The network for slow devices loses 0.96 of what an untrained one does, against 0.95 (`room-hides-the-slow-network`).

**Cause.** The second passes with no room for parallel jobs. The first was not traced.

No fix has been tried. Both scripts are expected to fail.
