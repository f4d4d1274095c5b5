# A ceiling that was passed most of the time paged nobody

**Found by** an independent test of the clients, by a model.

**How it showed.** Silent `keep` nodes and cooling put the feed 6 kW over in 61 of 66 scrapes. The chiller paused for 10 s in every 110, and no page came (`held-watts-over-ceiling-never-page`).

**Cause.** The rule needs 130 s with no higher ceiling, so that a ramp on slow devices pages nobody.

**Fix.** A second rule pages if the highest ceiling of 35 s was passed for over 40% of three minutes, unless another has paged for it.

**Test.** `alerts_test.yml`.

**Cost.** A load that pauses at least every 75 s still hides such an excess from the rules.
