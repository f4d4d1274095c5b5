# A later maximum broke a minimum

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A job with a maximum of 1.3 kW started on the nodes of one with an enforced minimum of 2.8 kW. They fell to 1.3 kW with no refusal and no warning.

**Cause.** The fix of `job-range-skips-shared-nodes` let the maximum win, but checked only new minimums.

**Fix.** An operator's new or lower maximum is refused too. A scheduler's notice is never refused, so `status` then names both jobs. `why` goes by the range of all the node's jobs.

**Cost.** The job's record does not count that time as `under_minimum`.

**Tests.** `TestOnlyANoticesMaximumOverrulesAMinimum`; script `later-maximum-breaks-a-minimum`.
