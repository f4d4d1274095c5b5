# How does a reader bound the other loads while jobs swing?

## The problem

The other loads are a reading less the nodes' draw in the same time. The [first rule](meters.md#the-margin) took the lowest of three such differences.
With `bmc` nodes that swung every 3 s, and no fault, a building reached 109.7% of its cap.

A sensor's mean of 1 s is cut again into the roots' seconds, and those again into the meter's. So the nodes' draw in a dip is told too high, by a third of the swing or more, and the lowest of three picks just that reading.
A `redfish` sensor's mean of 2 s hides a swing of 2 s altogether. No rule that looks at single readings can be right.

Two sweeps showed how wide the fault was:

| Sweep | Draws | The first rule | Now |
|---|---|---|---|
| A model, `TestTheLoadCoversTheOtherLoadsInAnySwing`. A case fails if any load is under what the other loads reach before the next could settle. Every reading is as low as its error allows | Periods of 0.3 to 60 s, a third of them in step with something; depths of 2 to 60%; sensors of 0.1 to 10 s; meters of 0.2 to 15 s, up to 31 s late; other loads that climb in whole steps | 248 of 600 fail | 2 of 10,000 fresh cases fail, by 0.12% of the feed at most |
| The simulator's seeds from 180 billion, judged by the auditor | Periods of 0.5 to 20 s, five kinds of device, halls, meters of 0.2 to 5 s, up to 8 s late, and each fault of the meter or its reader | 55 of 300 break `feed`, by up to 16.5% | 0 of 600 fresh seeds |

## Windows

Blur moves energy, and loses none. What one reading lacks, its neighbours have. So the reader takes means of 1 to about 30 readings in a row, with weights that form a triangle.
If the draw has a range R, a blur of σ puts such a mean off by at most R·σ²/h², where h is half its length. Each window, with such an allowance and the rises since each of its readings, is a bound, and the lowest counts.
Short windows win while the machine is calm, and long ones while it swings. Older ones bridge a step, or a silence of the nodes.

The true R is not known, since every instrument blurs it. So the allowance has three terms, whose constants come from the model's sweep, and are no proof. Each was then taken out alone, on 2,000 cases:

| Without | Cases that fail | Worst shortfall, of a feed of 320 kW |
|---|---|---|
| The term in 1/h², for the swing that the nodes or the meter show | 37 | 1.6 kW |
| The term in 1/h, for the range of the differences themselves, which shows a beat | 3 | 7.8 kW |
| 0.1% of the feed, for swings under the meter's noise | 3 | 0.2 kW |
| The worst of three datings of the roots' seconds | 2 | 0.6 kW |
| Dating each reading by the one before, as well as by its poll | 1 | 1.3 kW |

With `late` one second wrong, 107 of the 2,000 failed, by up to 12 kW. Hence `late_error`, which widens the three datings.
On real processes, four runs of the scenarios that had reached 103 to 110% peaked at 97.0 to 97.4%. One on `gpu` nodes peaked at 96.7%, and one on `redfish` at 95.7%.

## What it costs

The first rule also counted rises from the end of the newest readings alone. A mean of many is older, and on `redfish` nodes only readings under 6 s old are worth one rise and not two.

| Rule | Days of `metered-day` | `margin_pct`: mean, range | At most 3.5 | `feed_use_pct`: mean, range |
|---|---|---|---|---|
| The first, which is not safe | 6 | 3.08, 1.73 to 3.91 | 3 | 95.2, 94.5 to 97.0 |
| Windows, on the same days, replayed | 6 | 4.46, 2.03 to 6.45 | 2 | |
| Windows, kept for 21 s, on ten other days | 10 | 4.52, 2.27 to 6.26 | 3 | 94.1, 92.7 to 96.2 |
| The same, counting on the quick halls | 10 | 4.37, 2.27 to 5.89 | 3 | 94.2, 92.7 to 96.1 |
| **Windows, kept for 31 s** | 10 | 4.54, 2.27 to 6.27 | 3 | 94.0, 92.4 to 96.1 |

Keeping them longer gains nothing on these days, and 0.25 on quick devices under a large swing.

**The targets of a margin of 3.5% and a use of 95% are missed.** The low margins are days on which the other loads are near `other_most`, which caps the load.
On the others, in percent of the cap: 2.0 rises are 3.5, the errors 1.25, the swings' terms 1.1, misdating 0.3 and steadiness 0.25 to 0.45. A cut cap makes each a larger share.
With no allowance for swings at all, and the quick halls' time, the worst days still had 4.5 to 4.8. So tuning cannot reach the target. A site gets there with a smaller `other_rise`, a better meter or quicker devices.

The reader's state machine takes 22 ms of CPU a second, and 9 MB, for 1,000 circuits that are read each second.

## Options that lost

| Option | Result |
|---|---|
| Count on the quick halls: hold the slow ones one rise under the ceiling, and take a load's rise from the quick ones first. The margin then has to last 6 s, not 11. The commit is "Let a meter's margin count on the quick enclaves" | 0.15 less margin, and 0.4 at best. The guess was 1.5, but the fresh windows that it makes cheap have large allowances. It also keeps watts from slow nodes that no status explains, and adds to a lease kernel |
| An allowance only for the harmful sign: a dip in the window's middle | 0.07 less margin, and 3 of 1,500 cases fail |
| A true proof, from the settings less the draw, which limits any hidden swing | Not built. It adds about 0.8 of all unused watts to the load, and a lowering makes more of those, so it would nearly oscillate |
| The highest of the last minute's means | Not built. It is right for steady other loads, but says nothing of a rise that has just come |

## What no reader can see

**Two histories that look alike.** A job swings every 0.97 s, and the meter and the sensors both take means of 1 s, at different phases. Their difference then drifts up and down over half a minute, by a few percent of the swing.
In the other history the job is steady, and the other loads drift so. Safety would need an allowance for the nodes' whole range at all times, which is `other_most`.
A swing that quick keeps each second's mean under the settings by more than it hides, and the model's test counts that. What is left is a swing of a few seconds that is nearly in step with the meter and with slow sensors at once. Both failures of the 10,000 were such.

## Sensors that miss energy

A BMC with no energy counter gives a mean of 1 s every 2 s. A swing in step with that biases each node's draw for good. The nodes' phases are drawn apart, so a hall's sum is hardly off, but a rack's can be.
`TestTheLoadCoversWhatSensorsLeaveOutOfTheirSamples` draws racks of 4 to 64 such nodes, and half of its swings are in step or nearly so.

The sensors' sum is then too flat, and the meter's is not, so the differences jump from one reading to the next. The reader takes A times the mean jump for the swing R.
Nodes that each err by up to u add up to about the root of R·u, so it allows K times that, and at most R. The roots give u, and nobody needs to count the nodes.

| A, K | Cases that fail, of the 1,000 that it was tuned on | Worst shortfall, of 320 kW | Of 4,000 fresh cases |
|---|---|---|---|
| No allowance | 65 | 20.8 kW | |
| 1, 1 | 5 | 3.0 kW | |
| 2, 1 and 2, 2 | 2 | 0.7 kW | |
| 3, 1 | 0 | | 8 fail, by up to 10.5 kW. All are the deepest swing, at about 2 s |
| **3, 2** | 0 | | 2 of those 8 still fail, by 3.3 and 0.9 kW. None of 4,000 others does |

**Cost,** worked out and not measured. A meter's noise of 1% passes for a swing of 2%, which a rack of BMCs then keeps free. On `metered-campus` the allowance is about 0.2% of the cap.
The roots cannot tell which sensors have counters, so the lab's `redfish` nodes pay too, though they have them.

| Option that lost, on paper | Why |
|---|---|
| Read the BMCs' energy counters | Few have one beside the limit, and nothing says how often it moves. The others would stay wrong |
| Poll at uneven times | The bias becomes noise, but only if some gaps are shorter. That is more load on BMCs, and still no bound |
| An allowance that needs no jumps, for every meter | Four deviations of 16 nodes of 9 kW are 17% of the rack, at all times |

**A slow meter** need show no jumps: with samples of 2 s the load was up to 7% short. So if its sample is over 1 s, R is all that the nodes draw. None of 3,600 cases with meters of 0.2 to 15 s then fails.
That is dear on few nodes: 21% of a rack, 9% of 1 MW and 2% of 24 MW, by the formula. The load still stops at `other_most`, so such a meter at worst gains nothing. Leaving it to `node_error` would have been cheaper, and unsafe by default.

## A steady ceiling

Each rise of the load is a lowering, which slow devices take seconds to confirm. The load now rises to its need and a sixteenth of a step, where a step is the greater of `other_rise` and the width of the meter's noise.
It falls once the square of the gain, in steps, times the seconds for which it was there is 3.

| | The first rule | Windows alone | Falls after 2 step-seconds | **Squared** |
|---|---|---|---|---|
| Cuts an hour, with steady loads and 1% of noise | 510 | 1,071 | over 120 | 48 |
| Cuts in a replayed day's 180 healthy seconds | | 129 | 11 | 8 |
| Mean margin of those days | | 4.27 | 4.41 | 4.46 |

On real processes, with 64 `bmc` nodes, the ceiling was in force at 72% of the looks before, and at all 545 now: `noise-keeps-the-ceiling-out-of-force`. Other loads that truly climb still bring a cut every second or so.
