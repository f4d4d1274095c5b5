# A run that spanned two months' ends was cut only at the later

**Found by** a model that read the code.

**Cause.** Only the last month's end was looked at, so that [a clock that is years off](years-off-push-out-the-records.md) makes no record for each month.

**Fix.** A run of up to a year is cut at each. A longer one is still cut once.

**Test.** `TestARunIsCutAtEachMonthsEndThatNoRootSaw`.
