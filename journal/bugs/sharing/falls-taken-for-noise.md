# A falling demand was taken for noise, or for hidden peaks

**Found by** drawn workloads and the simulator's seeds, read by a model.

**How it showed.** With no fault, `reuse` broke on 13 of 330 files of `make_shapes.py`. The search for [hidden peaks](hidden-peaks.md) had also broken `hard/fading-peaks`,
and runs of one-node jobs on `bmc` that change every 3 to 10 s.

| Cause | Fix |
|---|---|
| What the level lagged behind a fall was learned as noise. Wider noise slowed the level further: at 25 W a second it grew from 50 W to 400 W | The lag is taken off before the noise learns. A long run of readings under the level undoes what was learned from it, and is followed at once |
| A node's first free reading often holds part of the level before a fall. The rest of that fall then looked like the effect of the cut, and began a search | A first reading counts as blurred |
| A cut from long ago could explain a fall, though the node had drawn its whole setting since | Such a reading becomes the unclipped draw |
| A demand that fell on and on began a search every 7 s, and got a new margin at each step down | A search in vain doubles the fall that the next needs. A dip's margin counts its time across its steps |
| Pinned readings, which cannot show a slow rise, outweighed the one free reading of each probe | A probe goes on while it reads clearly above the level, and each such reading halves the weight of the older ones |
| On `bmc` a large rise after small ones took four guesses of 3 to 6 s each | A slow device takes one stride, and then its highest setting |
| On `bmc` a light job's margin followed the excess of its start with no pause | A slow node with a job keeps no margin for being light |

The guess that a stale search broke `fading-peaks` was wrong: it was the first cause.

**Tests.** `internal/policy/estimate/changes_test.go` fails without any one of these fixes. `TestHardShapesStarveNoJob/fading-peaks` plays the whole system.

**Fixes that failed.**

| Idea | Result |
|---|---|
| Start every search with a narrow step | Searches in vain cost less, but true ones climbed too slowly on `bmc`: 4 of 10 fading files broke, against 1. |
| Let a waiting raise go first after half the time | One-node jobs were no better off, and more was misplaced. |
| Pause a remembered level's margin with the others | Fewer files did not break, and a rise during the pause waited for a whole cycle. |
| Count a reading as pinned if the energy counter shows more than the instants on either side | A job in step with the sensor is no longer held at its dips, but at its highest setting. Of 5 such files that broke, 3 still did. |
| No margin for a light job on any device | A job that flickers was left at its dips. |

**Cost and what is left.** From `simulate score`, one run each.

| `misplaced_pct` | `halcyon-day` | `inband-day` | `mixed-day` | `bmc-day` | `lone-manager` |
|---|---|---|---|---|---|
| Before | 0.28 | 1.82 | 2.95 | 4.82 | 0.40 |
| After, with [more probes](staggered-steps-owed.md) | 0.28 | 1.54 | 2.84 | 4.83 | 0.40 |

Of 330 fresh files (seeds 51 to 60), 15 broke `reuse` before and 10 do now, two of which held before: a `drift` on `bmc` and a `shimmer` on `inband`.
Seven of the ten are `shimmer`, each with a job whose period divides 100 ms. The first rule of `reuse` samples the ideal every 100 ms, so it sees only such a job's peaks or only its dips.
In two like files that were traced, the nodes were rightly held at their peaks. On `ideal`, a period of 50 ms can also hold a job at its dips.
Of ten fresh runs of one-node jobs on `bmc` that change every 3 to 10 s, 3 broke before and 1 does now.

`faults/sharing/reuse-on-restless-shapes.sh` is still expected to fail. A level with no slope cannot follow 25 W a second up, or a walk of 200 W steps, through a `bmc`'s 3.5 s of delays.
