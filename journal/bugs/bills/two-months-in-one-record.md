# A run that spanned two months' ends was cut only at the later

**Found by** a model that read the code.

**Cause.** Only the last month's end was looked at, so that [a clock that is years off](years-off-push-out-the-records.md) makes no record for each month.

**Fix.** A run of up to a year is cut at each. A longer one is still cut once.

**Also.** A list that ended a job with no date, just after a month's end, made a gap only from that cut on. The first month was billed past the true end (seed 981002214). The gap now begins at the list before.

**Test.** `TestARunIsCutAtEachMonthsEndThatNoRootSaw`.
