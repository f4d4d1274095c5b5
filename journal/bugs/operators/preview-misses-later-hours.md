# A preview missed the later hours and days of a repeating limit

**Found by** an independent test of limits, by a model.

**How it showed.** More hours for a hidden limit, or fewer days, were said to cost or give nothing. Each was 40 kW (`preview-misses-later-hours`).

**Cause.** It looked only at the starts of the new periods.

**Fix.** It looks at the starts and ends of both the old and the new.

**Test.** `TestMoreHoursOfAHiddenLimitArePreviewedWhenTheyFirstBind`.
