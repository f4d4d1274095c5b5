# A hall's minimum gave way to a job's, and was scaled without its base

**Found by** an independent test of halls, by a model.

**How it showed.** A hall with a minimum of 180 kW fell to 139 when a job in another hall got a minimum, with no warning. Two equal minimums that passed the cap gave 125 and 155 kW.

**Cause.** A hall put its minimum on the same four knots of its curve as jobs' minimums. And a curve counts from the base, so only the parts above the bases were in proportion.

**Fix.** A hall's minimum has the first knot, and jobs' minimums the other three. If the minimums that are wanted do not fit, the site scales them all by one fraction before it sends them, and warns.
A tier of their own was not chosen, since that would change the curve that every manager sends.

**Tests.** `TestAHallsMinimumComesBeforeAJobsMinimumElsewhere` and `TestMinimumsThatPassTheCapAreMetInProportionWithTheirBases`. The scripts are `job-minimum-elsewhere-breaks-hall-minimum` and `equal-hall-minimums-get-unequal-watts`.
