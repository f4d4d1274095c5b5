# How can a ramp leave training jobs their swings?

A ramp holds a node where it dipped to. A job that dips for 1 s in 7 therefore lost half its power, although grid rules allow a swing of some megawatts.
With a band, the draw may rise in any period by the band plus the rate's worth.

## The design

The allowance stays a band above the draw. Managers report what their nodes draw above their floors, and a fall of demand lowers the allowance only down to that sum plus the band.

A bucket that falls refill was weighed first, and not built. A large dip is reported in pieces over 100 ms. Each piece would be refunded and spent again before any node had drawn it,
so a dip of three bands would pass whole. The measured sum has no such memory, and an enclave that is unheard only makes it stricter.

## What each part gains

256 `inband` nodes in the simulator, under 60 kW/min. One job on 104 of them dips from 3 kW to 1.5 kW for 1 s in 7, beside a steady one. The machine swings by 157 kW with a cap
of 800 kW, and by 103 kW with one of 640 kW. Each cell has `misplaced_pct`, and then the steepest rise beyond the rate in kW, from 12 s on.

| | 640 kW, band 200 | 800 kW, band 200 | 640 kW, band 60 | 800 kW, band 60 |
|---|---|---|---|---|
| No ramp | 0.43, 103 | 0, 157 | | |
| A ramp with no band | 12.0, 11 | 15.1, 6 | | |
| The allowance alone; every dip is still held | 7.2, 43 | 0, 157 | 9.9, 32 | 9.6, 62 |
| No dip is held | 0.77, 103 | 0, 157 | 8.4, 65 | 15.4, 78 |
| Dips share the band for a minute after a reported fall has passed it | 0.77, 103 | 0, 157 | 5.4, 62 | 14.0, 78 |
| Dips share the band for a minute after the ramp has bound | 0.77, 103 | 0, 157 | 5.4, 62 | 9.6, 62 |
| **That, and a node returns from a dip in one step** | 0.58, 103 | 0, 157 | 5.4, 61 | |

With no holds, a job that swings beyond the band lowers the level of every job until its own dips fit. The first trigger was a wrong guess: wants often
fall before a sensor reports, so the allowance had followed them down already, and the report changed nothing.

With the forecaster, the 0.15 that was left within the band grew to 0.6. It was put down to a ramp cutting no node ahead of its dip, which was a wrong guess.
A window shows a fall in two pieces, and the second overwrote the level that the node might return to in one step. So it climbed the rest by trials.

| 640 kW, band 200 | Regular dips | Irregular |
|---|---|---|
| No ramp | 0.59 | 0.67 |
| Before | 1.17 | 1.17 |
| Cutting ahead of a dip while the band is not used up | 1.30 | 1.25 |
| No trials while the band is not used up | 0.60 | 0.68 |
| **The level is the highest before any fall** | 0.62 | 0.69 |

The tests allowed a band to cost 0.5, so on irregular dips that bug passed by the luck of one seed. On 16 seeds a band now costs 0.01 to 0.06 there, and the tests allow 0.2.

## What is left

A `bmc` sensor gives means over a second. It sees a dip of 120 kW for 0.46 s as about 55 kW, so a band of 60 kW let that job swing by all 120. With dips of 1 s, the draw rose by up to 103 kW.

## Details beyond the manual

Under `ramp set`, beyond its band:

| when | what happens |
|---|---|
| a limit holds nodes down | The sum follows at once, unless other nodes want those watts |
| floors, circuits or enclaves change | The draw stays as it is, unless a floor rises above it. Nodes that move get their watts back at once. What an idle node's floor frees comes only at the rate, and a silent node's frees nothing |

A job that rises under a ramp does so in steps. A node takes a twentieth of its range, and then as much again as its sensor shows that it has risen.

Three brief falls are not ramped back up. A fourth, a lease that ran out unknown to its manager, [now is](bugs/ramps/unseen-lapses-and-margins.md).

- **Watts in transit come back at once.** Those are the wants of nodes that move or do not answer, and the size of a change of floors, for 2 s and two `settle`s. They can hide another fall of that size for as long. [Moves and floors end sooner](bugs/ramps/transits-hide-a-fall.md) once they are done.
- **A lease counts as run out once its manager must assume so,** which on a fast clock is a moment early.
- **When the roots return just as one node's lease ends,** the others may be cut for its enclave's sake, and get those watts back a summary or two later.

A `cap set` without one also ends a ramp of the cap, except that a lower cap leaves a rising ramp in place.

During a ramp of the cap, `cap lower` counts from the end of a fall, or from where a rise has got to, and never slows a fall. `cap raise` moves the ramp's end, and keeps its rate
unless you give another. It is refused if that would make a fall steeper.

A node may draw its whole setting at any moment, so `ramp set` bounds the sum of the settings. That sum follows the draw down, and rises from there at the rate.

| when | under a ramp, beyond its band |
|---|---|
| the machine is idle | It gets no spare watts |
| a job ends or dips | Once its nodes' own sensors show that, its watts come off the sum, so others get them only at the rate. Up to 5 s worth of the ramp may pass to others each second, which keeps small jobs from wearing the sum down |
| a node has dipped | It is held where it dipped to, whatever its priority, and rises by its even part of the rate. It gets more only once all others have their wants. So a job that swings stays near the level of its dips |
| limits, floors, circuits or enclaves change | The sum follows a limit down at once, unless other nodes want those watts. [Other changes](band.md#details-beyond-the-manual) leave the draw as it is, unless a floor rises above it |
| a lease runs out | Its watts come off the sum, once no hold reserves them. An outage that costs no lease costs nothing |
| a job starts, rises or gets a higher priority | It gets its share from other jobs, as the sum allows, in steps. Half the range takes about 3 s. On `bmc` it takes about 15 s, and the whole range 20 s |
| the rate changes | Nodes keep what they have regained |

- **A job's first dip comes back at once if it ends before a cut can land:** within about 0.3 s on `inband` devices, or 3 s on `bmc`. So may the first after a takeover. A `bmc`
  sensor blurs a dip of under a second, and needs several to find its depth. Under a band, such a dip counts only as deep as the sensor shows it.
- **Watts that pass from one node to another are drawn by neither for one `write`.** That shows when many jobs start together. A rising job's last step may be too large, and is unused until its sensor reports.
- **[Some brief falls](band.md#details-beyond-the-manual) come back at once:** a lost last renewal, or watts in transit during a move, a silence or a change of floors.
- **Floors are not ramped.** A node may always draw its floor.
- **The draw may run ahead of the ramp** by about 6 s worth, plus what a job has regained since its last dip, plus the nodes' cushions.

Once the band is used up, the nodes that dip share it for a minute. During a falling ramp of the cap, the cap itself changes on arrival.

## Steepest rises

`ramp set 2MW/min` should allow a rise of 0.33 MW in 10 s. These are the steepest such rises, in MW, in the simulator's first minute of `halcyon-day`, seed 1:

| devices | no ramp, means over 1 s | the ramp, means over 1 s | the ramp, every 10 ms | mean draw without, and with |
|---|---|---|---|---|
| `ideal` | 3.8 | 0.26 | 1.2 | 23.6, 18.8 |
| `inband` | 3.8 | 0.38 | 1.7 | 23.4, 18.9 |
| `bmc` | 4.9 | 4.2 at the first dip, then 0.8 | 5.1, then 1.3 | 22.4, 19.2 |

These were measured before [the margin was narrowed](bugs/ramps/unseen-lapses-and-margins.md).
