# Judging reuse

## The problem

The rule failed only a debt that lasted throughout 10 s. The estimator was fitted to it: a starved job got its watts for 0.3 s in every 8, and
passed. The seeds had a second rule, with allowances for rounding and for sensors' doubt, and passed as soon as one instant was in order.

## The rule

It now counts 10 s in any 20, with an allowance for each device ([audit](../docs/audit.md#reuse)). The ideal is sampled every 10 ms, since a sample
each 100 ms can miss every dip of a job whose period is 100 ms, and then calls its peaks owed.

| Where the samples come from | Solves of the ideal for each 10 ms | Why not |
|---|---|---|
| A pass of its own in parts of 20 s, as before | 1 for the scores, and up to 2.5 more | Not built. A run of 60 s would use three cores |
| Keep every node's lowest ideals for the whole run | 2 | Not built. 1.2 GB for a minute of 250,000 nodes |
| **The scores' pass, each second handed to one judge in order** | 2 | |

So a gauge sums up ten samples in parallel, and a judge that keeps only D + 1 s takes them in order. The seeds feed the same two as time passes.

| Audit, on 4 cores of a busy machine, one run each | Before | After |
|---|---|---|
| `BenchmarkDir`: 9,600 nodes for 90 s | 3.6 s | 4.2 s |
| 250,000 nodes for 12 s, one row each | 7.1 s, 789 MB | 8.8 s, 831 MB |

## How long a seed is watched

A verdict needs D + 21 s, about as long as a seed's whole storm. To stop at the first good instant is what let blips pass. A blip lingers in the bound
for a `settle`, so a seed stops only once all nodes have had their shares for D + 1 s on end. That would miss a controller that is right at first and
then ratchets down, so the seeds with a shape watch the whole window. The first 1,000 seeds went from 23 to 38 core-seconds.

## What it found in the estimator that was fitted to the old rule

- We expected the tiny machines to fail often without their own allowances. 22 of the first 30,000 seeds did, 18 of them with a shape.
- The other four leave one node with a delay of 1.6 s or more. In the one that we followed, no grant reaches it in time, so it reads as throttled at its floor, and its
  enclave holds a full share for it while sound jobs wait. The old check hid this by counting a faulty node as wanting all that it could.
- Our first version of the watch listed the machines once, and failed 5 of 1,000 seeds wrongly: a removal ended, or a lease passed to a twin, while it watched. It now starts over then.
  It also took the floors of machines with no lease off the cap, which shrank the allowance and failed 3 of 30,000 wrongly, and forgot a faulty node's twin that had the lease.
- `hard/light-starts` is owed 36% of its cap. `hard/collapse-*` are owed nothing while they misplace 18 and 22%, since a job that dips often is owed only its
  dips. So `reuse` is a floor, and the shapes' scores are the measure.

## Three seeds that missed the old check

| Seed | What it shows | Its script in `sim/owed_test.go`, under the old check |
|---|---|---|
| 460687 | A quick node with a range of 600 W pays for the margins of three slow ones, and is 107 W short | Fails after 144 of 240 waits |
| 7089929 | After an outage, two idle `bmc` nodes keep a fifth of the headroom as margins for 4 s, and the one busy node has not got it by the limit | In order after up to 9.0 s, of 13.5 allowed |
| 1000000003412 | A node held at its floor with no flag rises unseen for 7.8 s, until its next probe. Its watts then come from devices that settle in 2 s | In order after up to 9.7 s, of 12.3 allowed |

All three scripts pass the new rule with that same estimator. They guard the cases, and were no reason to change it.

## Shapes

The days come from one family of profiles, and a controller can be fitted to it. Eleven shapes are for tuning. Six more were written apart from the controller, and
are only reported. The estimator that was fitted to the days scores as follows, as its mean loss over the best baseline's, on seed 1.

| Shapes | `ideal` | `inband` | `bmc` |
|---|---|---|---|
| For tuning | 0.44 | 1.04 | 1.61 |
| Held out | 0.18 | 0.63 | 1.24 |
