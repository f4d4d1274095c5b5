# How does a job get a minimum that is no floor?

A floor that is raised for a benchmark outlives the job, keeps watts idle, and gets a utility's limit refused. A job's minimum is only a target of the sharing,
so no promise and no ledger line depends on it.

## The design

The root and the managers agree on one water level, and an enclave tells the root what it takes at each of 32 knots in each priority. Minimums fill the first 4 knots of `high`,
each by the same fraction, and high jobs rise in the other 28. The root needs no new rule, and circuits and halls follow by themselves.

| Weighed, and dropped | Why not |
|---|---|
| Report minimums as stuck watts | They would not give way to a lowering evenly, since the root serves stuck watts before any level |
| A tier of their own under `high` | Every level on the wire would change its meaning during an upgrade |
| One knot, with a fraction of the part of each minimum that is wanted | It was built first. A throttled node cannot show its want, and the root draws a straight line between knots. Where one job wanted less than its minimum and both gave way, the auditor found `reuse` broken |
| Add the priority's share on top of the minimum | A small minimum would lift a job above its equals. It gets the larger of the two |

`job check` pours the same code over the latest wants twice, with the job and without it, and again for each limit that is about to start.

## What it does

| Case | Result |
|---|---|
| 64 `inband` nodes on real processes, with a low job beside a high one (`job-gets-its-range`) | `job check` said 1,834 W a node, and the job got 1,844 W. A minimum, and then a maximum, was on the devices when they were read 0.8 s after the command |
| Twelve simulated cases in which two minimums give way, and one job wants less than its own | With 1 knot `reuse` broke in 6, and up to 4.9% was misplaced. With 4 it held in all, with at most 0.42% (1.3% on `bmc`). 8 knots gained little more. Days without ranges score the same with each |
| Real Slurm under a limit near the floors (`jobs-wait-for-power`) | With the recipe, the job waits, also while the limit is an hour away. It starts when the limit is removed, or no root answers |

## Limits

- Where jobs share a node, the node has the range of the job whose priority it is served at.
- Under a ramp a job climbs to its minimum at the ramp's rate.
- A manager of an earlier version ignores ranges.
