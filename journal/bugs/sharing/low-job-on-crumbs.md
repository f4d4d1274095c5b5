# A low job gets none of the last 0.6% of the cap (open)

**Found by** the work on [a lone job](lone-job.md).

**How it showed.** A steady job of 254 `bmc` nodes leaves just what a low job of two wants, and the low job stays at its floor (`low-job-on-crumbs`).

**Cause.** The cap holds the large job 0.6% of its range above its demand. That is within its sensors' bias, so nearly all its nodes read as pinned, and its plateau's search never ends.

**What failed.** Rarer and smaller probes are in that entry. Two ways to end the search after two round trips were tried since.

| The search ends | `misplaced_pct`, which was 0.61 |
|---|---|
| While watts are scarce | 0.61 |
| Once 3% of the nodes have had a free reading | 0.63, and a throttled parallel job broke `reuse` in 1 run of 3 |

**Not tried.** Cutting the whole job by 1% and seeing how far its mean draw follows would show its demand whatever the bias. It would also slow a job that does need those watts, for the sake of a lower one.

**Test.** `faults/sharing/low-job-on-crumbs.sh`, which is expected to fail.
