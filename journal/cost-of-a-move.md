# Can the sharing save work by moving fewer watts?

A little. Slow nodes now stay within 2% of their shares, and their enclaves ask for the difference. That saves a third or more of the writes, and gains up to 0.8 of a point of work on large machines. [What was shipped](#what-was-shipped) comes last. All figures are simulated, one run a file.

## The problem

On slow devices a moved watt idles for seconds, so we guessed that holding settings still would gain work. The trained estimator also wrote 20 to 60% more than 0.5.0 on `bmc`.

## Trials

These are changes of the loss on `bmc`, on the files that were tuned on: 18 mixes, 22 shapes, and 24 machines whose jobs span enclaves. Standard errors are about 0.1, and 0.03 on shapes.
Without any of them the trained estimator loses about 6.8 / 2.9 / 7.8. Bands are parts of a node's range.

| | Loss | Writes |
|---|---|---|
| A band of 1% in the curves, with 0.5.0's estimator | +0.05 / +0.04 / −0.25 | −15% |
| Steps of 1/250 | −0.06 / −0.01 / +0.06 | +12% |
| Skipping raises under 1% | +0.11 / +0.06 / +0.08 | −16% |
| Skipping changes under 1.5%, for 2 s after a write | +0.10 / 0.00 / −0.11 | −14% |
| Skipping cuts under 2% and raises under 1.2%, for 10 s, while the offer allows | +0.14 / +0.03 / +0.08 | −31% |
| Following the root's level and [asking](budgets-of-writes.md), with no band | −0.13 / −0.03 / −0.20 | −4% |
| That, with a band of 1% | −0.01 / +0.01 / −0.10 | −40% |
| That, with 2% for cuts | +0.23 / +0.09 / −0.06 | −50% |
| That, with 0.5%, and cuts 200 ms late | −0.13 / −0.05 / −0.12 | −21% |
| That, with 0.5%, and no cut within 1 s of a write | −0.20 / −0.03 / −0.06 | −28% |
| Asking, with 1%, and offers that stay at what is held | −0.22 / not run / −0.35 | −27% |

So the guess was wrong on these files: no band gains work. What gains a little is that all enclaves follow one level, and that none is barred from raises while its cuts settle.

The last row is the best, and gains 0.4 on days on both `bmc` and `gpu`. It costs half as many summaries again, and halves the log's entries. It is kept as "Let slow nodes stay near their shares, and ask for the difference",
and reverted, since it failed eight tests of quarantines, ramps and halls. It has a fault that was found later: enclaves with no holds were never told that watts were short.

## The band that needs no message

"Skip slight changes on devices with slow writes" brought the writes on `bmc` under those of 0.5.0. It had to be off in these cases.

| Case | Why |
|---|---|
| `gpu` | It loses 0.2 there, and its writes are cheap |
| Devices that settle in under 500 ms | `reuse` allows them only 0.5% of the cap, and a test broke it |
| Enclaves with holds | After an outage of a hall's roots, a keeping node was cut deeply in some runs. We did not find how the band led to that |

Even so, a small job then broke `reuse`, and the draw passed the cap by 1 W beside a quarantined device that disobeyed. The design with asks passed it by 2 W in like tests. Neither cause was known then, so this one was reverted too. The 1 W was later traced to [a race over the reserve](bugs/enforced/reserve-lent-while-it-changes-hands.md), which the band had only exposed.

## What was shipped

The design with asks came back once that race was mended. These are changes on the files that were tuned on, with the same estimator. Cells are days of 512 nodes (2 files), mixes (6 or 12), shapes (11) and spanning jobs (4 or 8).

| Band | Loss on `bmc` | Writes | Loss on `gpu` | Writes |
|---|---|---|---|---|
| None | 12.84 / 6.6 / 2.34 / 7.2 | | 10.81 / 6.5 / 2.27 / 5.7 | |
| 1% | −0.52 / −0.03 / −0.07 / −0.26 | −8 to −23% | −0.33 / +0.02 / −0.06 / −0.03 | −5 to −22% |
| **2%** | −0.83 / −0.01 / −0.04 / −0.12 | −31 to −43% | −0.32 / +0.03 / +0.02 / +0.04 | −34 to −51% |
| 1%, and 4% for 1.5 s after a write | −0.74 / −0.04 / −0.02 / −0.18 | −34 to −38% | | |
| 2%, and 6% for 1.5 s | −0.83 / +0.17 / +0.01 / +0.09 | −41 to −50% | −0.39 / +0.21 / +0.05 / +0.30 | −55 to −64% |

The earlier trials had hardly used whole days. On those the level never rests, so a slight write is always in the way of one that matters. The small files' cells of the target table do not move.

Four kinds of test failed with it.

| Failure | Cure |
|---|---|
| An ask's slack reached 1 W into a quarantine's reserve | The root lets nodes stay only while no device is distrusted. A root of 0.5.0, which knows no asks, never does |
| A hall that asked was never cut to its share after a lowering of its base | Only halls with budgets of writes ask their site, and [not then](bugs/sharing/asks-thin-a-reserve.md) |
| After an outage, nodes that had kept their settings were cut | Their enclaves do not stay. We did not find the exact path |
| The draw rose too quickly under a ramp | [An older bug](bugs/ramps/evening-out-under-a-falling-floor.md), which uneven settings exposed |
