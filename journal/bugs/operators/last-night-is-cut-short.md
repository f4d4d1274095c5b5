# A change of zone, or a limit's first daily hours, cut its last night short

**Found by** an independent test of limits, by a model.

**How it showed.** The last night ended at midnight, and not at 06:00 (`last-night-is-cut-short`).

**Cause.** The end moved only if hours were replaced by other hours, and then by the old zone.

**Fix.** A limit with no hours counts as lasting all day, and the new end is found in the new zone.

**Test.** `TestTheLastNightStaysWholeInAnotherZoneOrWithTheFirstHours`.
