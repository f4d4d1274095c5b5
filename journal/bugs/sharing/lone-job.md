# A small job starved for other nodes' margins

**Found by** an earlier check by a model, on drawn workloads.

**How it showed.** The only job on 1,024 idle `bmc` nodes stayed at 1,221 W of 3,100, under a cap with just the headroom that it wanted. A small low job beside a large steady one did likewise.

**Causes.** There were three.

- An idle node whose sensor reads 1% high seems throttled at 15 W above its floor. It was never measured, and so wanted its highest setting for good.
- Steady nodes gave up their margins for only 0.3 s of each cycle, and those too slow for a cycle never did.
- Each enclave judged alone whether watts were scarce, and only under the cap. It stopped saying so once the small job had its watts.

**Fix.** A node with no job that seems throttled just above its floor goes down to it once, to learn its gain. The root judges scarcity for the cap and for shared circuits, and a manager for its own circuits.
It lasts until the margins fit too. Steady nodes then keep no margin between probes. On a tight machine, slow idle nodes probe less often, each at its own pace.

| Mean draw of the small job, of 3,100 W | `inband`, before | after | `bmc`, before | after |
|---|---|---|---|---|
| 4 nodes among 508 idle ones | 2,257 | 2,882 | 1,221 | 2,432 |
| 4 low nodes beside 508 at 2.4 kW with 2% noise | 3,076 | 3,077 | 1,226 | 2,047 |
| the same with no noise | 2,619 | 2,918 | 1,226 | 1,226 |
| 16 low nodes beside 496 with no noise | 2,941 | 3,041 | 2,142 | 2,465 |

These are from one simulated run each, of 70 s.

**Fixes that failed.**

- Smaller probes, and less noise assumed of idle nodes, got the lone job to 2,000 W. A probe on `bmc` holds 24 W for half of the time in which a rise must be found.
- Longer waits between all probes under scarcity broke `reuse` in seeds with slow writes.
- Going down to the floor after any long run of pinned readings delayed unannounced jobs that a probe had just found.
- Having every unmeasured node go 2% down to learn its gain lifted the 1,226 W only to 1,266, and cost 0.1 of `misplaced_pct` on the `bmc` shapes.
- In `low-job-on-crumbs`, where 0.86% is stranded and 0.3% may be: probes that first try a third of their margin left 0.78%, and probes 3 to 10 times as far apart 0.61%. Both would find a rise of the large job too late.
  Holding the large job 0.5% under its level left 1.00%.
- A second attempt, on the same file run for 180 s, measured what the low job gets of the 1,900 W that each node could have:

  | The large job's nodes | Low job, W | `stranded_pct` |
  |---|---|---|
  | as they are | 18 | 0.70 |
  | first try only the setting under which half of their readings are free | 97 | 0.77 |
  | probe all at once, every 10 s | 27 | 0.68 |
  | do both | 139 | 0.73 |
  | probe a quarter as often | 1,053 | 0.43 |
  | never probe | 1,670 | 0.22 |

  Only rarer probes help, since each holds its watts through two writes and a `settle`, however small it is. They would leave a rise unseen for 25 s, and `reuse` promises 10.
  A job's nodes could probe in turns and answer for each other, but a rise of a few of them would then be late too.

**What is left.** That 1,226 W. A `bmc` sensor cannot tell a node that is 0.6% above its demand from one that is throttled, so the probes that must find a rise in time take more than those 0.6%. `reuse` does not promise a job those last crumbs. `faults/sharing/low-job-on-crumbs.sh` shows it.

**Tests.** `TestOthersMarginsDoNotStarveASmallJob`, `TestAnUnannouncedJobIsFoundWhileWattsAreScarce` and `faults/sharing/lone-job.sh`.

**Cost.** A noisy job that yields is throttled a little more: `misplaced_pct` of the second row rose from 0.71 to 0.81 on `inband`, and from 0.97 to 1.06 on `bmc`. On a tight machine an unannounced job can wait a minute. Offers and grants have new flags.

| `misplaced_pct`, simulated, seed 1 | `halcyon-day` | `inband-day` | `mixed-day` | `bmc-day` | `lone-manager` |
|---|---|---|---|---|---|
| Before | 0.28 | 1.45 | 2.70 | 4.81 | 0.39 |
| With this fix and [that of flat shares](flat-shares.md) | 0.28 | 1.46 | 2.70 | 4.81 | 0.40 |
