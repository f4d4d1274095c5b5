# `status` said "enforced" over devices that ignored the cut

**Found by** an independent test, by a model (`enforced-for-a-moment`).

**How it showed.** 64 `bmc` devices ignored a lowering to 110 kW. `cap set` rightly waited. But for a moment `status` and the page said "110kW, enforced" and showed a draw of 110 kW, of a true 160.
Then they said that the nodes might take 231 kW, though their hardware can take 198.

| Cause | Fix |
|---|---|
| Only a change's outcome waited for the sensors. The CLI, the page and the metrics each compared the ledger with the limit | `state/enforcement.go` gives each limit one standing, which they all show. `enforced_w` stays at the old bound until the sensors have confirmed the fall |
| An agent clipped a reading from before a cut to the new grant | It reports what its sensor read |
| A lease and a range that had been set aside counted the same watts | The figure is at most what the hardware can take |

**Why a limit has its own list of falls.** Asking whether some change is pending would have been shorter. But a named limit that starts, a ramp's step and a meter's fallback lower the ceiling with no request.
The list is in no snapshot and changes no entry's result, so it needs no new format. A root that has just read a snapshot assumes a fall from the hardware's capacity.

**Why `enforced_w` changed too.** A new field alone would have left every existing script and alert with the wrong answer.

## What the clip had hidden

An old reading of a node that was cut is summed with the new readings of the nodes that got its watts, which shows more than the machine draws. These are 960 nodes of `small-day`
with three lowerings, over three seeds in simulated time, while no lowering is pending:

| Agent | Shown above the cap on `ideal`: worst, 99th percentile | On `inband` | Reports on `ideal` |
|---|---|---|---|
| Clips | 1.0%, -0.1% | -0.1%, -0.2% | 334,000 |
| Does not | 9.5%, 8.8% | 1.3%, 0.6% | 335,000 |
| And reports a cut of 1/8 of its range as soon as its sensor shows it | 1.9%, 1.6% | 1.1%, 0.7% | 340,000 |
| A cut of 1/32, and only if watts move faster than the sensor reads. Kept | 1.7%, 0.5% | 1.3%, 0.6% | 354,000, with the [early reports](short-dip-on-slow-sensor.md) |

`bmc` never showed more than the cap, and misplaced energy stayed within 0.05 points everywhere.

## Probation

A second probation lasted twice the time for which the device had obeyed, so one that had worked for 40 s was held at its floor for 80 (`probation-not-throttled`).
It now lasts twice the last probation: the script's nodes are at their floors for 8 of 40 s. Doubling alone would forgive a device in its job's first few long pauses, so it also outlasts
the time for which the node stayed idle before it relapsed. While all devices on record read within their grants, the standing is `probation`, and nothing says that they disobey.

**Tests.** `standing_test.go` in the simulator, whose 9 cases of a falling ceiling all failed before, and the agent's `TestEachRelapseDoublesTheProbation`.
