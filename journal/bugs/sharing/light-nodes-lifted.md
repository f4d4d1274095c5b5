# A job's light nodes were lifted to its median

**Found by** seed 200000000922, in which a flat node kept 150 W for 9 s. A scenario with no fault then showed that it is common wherever a job's nodes differ by 20% or more.
Drawn workloads differ by 6% at most, so none had shown it.

**Cause.** No node wants much less than its job's median, in case it only waits for the others. The limits would soon take that back, but they spare a node that seems to hide peaks.
One step of the job's demand makes all its draws seem to follow their bounds for 20 s. The gap that the lift had made then passed for hidden peaks, and for waiting.

We drew 100 cases: 64 nodes, a job with a `spread` of 0.3 that steps down, and in half of them a short, deep cut. The cost is the mean `work_lost_pct` of 12 synchronous workloads on
`ideal` and `inband`. Each was run once, and the choice was made on these same cases.

| Option | Break `reuse` | `misplaced_pct` | Cost |
|---|---|---|---|
| The last release, which has no median | 0 | 0.80 | not run |
| As it was | 47 | 1.70 | 2.395 |
| A node's usual distance from the median may grow past 12% | 32 | 1.30 | 2.44 |
| That, and a steady node that hides peaks gets only its own want | 30 | 1.24 | not run |
| A flat node 5% under the median is not lifted | 15 | 0.90 | 2.28, but 3% worse without one erratic workload |
| That, with the growing distance | 14 | 0.86 | 2.55 |
| **A flat node 10% under the median is not lifted** | 16 | 0.92 | 2.403 |

The last gains nearly as much as any, and leaves synchronous jobs as they were. **Test:** `TestAJobsLightNodesLeaveTheirWattsToOthers`.

**Still open,** as `reuse-on-uneven-jobs`: those 16 cases, and slow devices, whose sensors show a node that waits as flat. On `bmc` a flat job with a `spread` of 0.05, 0.1 or 0.3
misplaces 2.0, 2.8 or 4.7%, against 1.2% in the last release, and the last breaks `reuse`. Bounding the lift there at 12% gave 3.3% and kept the promise, but needs the growing distance.
