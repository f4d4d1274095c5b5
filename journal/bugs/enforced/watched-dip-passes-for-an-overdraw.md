# A watched node's dip passed for an overdraw

**Found by** an independent test of the real programs, by a model.

**How it showed.** Watched nodes with meters were put on probation in each dip of their job, and over 50% was said to be withheld where 31% was right.

**Cause.** The guard took what the parts withhold now off a meter's mean from before the dip.

**Fix.** The guard remembers what was withheld for as long as the meter may lag. Of those figures it takes the one that agrees best with the parts' sum. A steady excess outside the parts still shows.

**Tests.** `TestAMeterThatLagsBehindADipShowsNoOverdraw`; script `watched-dip-passes-for-an-overdraw`.
