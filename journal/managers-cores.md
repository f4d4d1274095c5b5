# The managers' cores, and where the ideal device's loss goes

**Problem.** Twenty managers took 2.0 cores on `halcyon-day`, against a bound of 1.5. Figures are from a 32-core VM whose other cores were overloaded.
The same binary's score differed twofold between runs there, so rivals ran at the same time, on half the machine each (4,800 nodes), with disks in memory.

| Part of a manager's time | Share | Each |
|---|---|---|
| Sending, of which waking the receiver is over half | 28% | 25 µs a datagram |
| Parking and being woken | 25% | 25 µs a wake-up |
| Sealing and opening | 14% | mostly cache misses; SHA-256 itself is 2% |
| Passes | 12% | |
| Reading the lab's clock | 4% | |

Managers already ran on one thread, and read and sent in batches. But at 1,300 wake-ups a second a batch was one or two datagrams.

## Fewer wake-ups

15 s in which small jobs turn over fastest. Each row is one pair of runs.

| Option | Managers' cores, before and after | Turns a second | `misplaced_pct` |
|---|---|---|---|
| Sleep deaf to the socket when a pass is due within 1 ms | 1.10, 1.04 | 1,320, 1,150 | 0.41, 0.42 |
| The same with 2 ms between passes, and the steps below | 1.32, 1.14 | 1,500, 1,020 | 0.38, 0.39 |
| **Turns at least 2 ms apart while datagrams keep coming** | 1.36, 1.00 | 1,530, 500 | 0.39, 0.42 |

The simulator keeps the same gap. There it costs 0.011 in that stretch, and nothing in one with the large job's swings (0.350, 0.348). A version that
dropped the gap for 10 ms after a large change scored the same, in the simulator and in three real runs, so the gap is constant.

Gaps of 3 and 4 ms cost another 0.017 and 0.028. A whole day gains less than that stretch: 1.73 cores against 1.98, one run each, with agents at 3.8 in both.
The bound of 1.5 is missed on that host. What is left is spread thin, but for the 21% that it takes to wake agents.

An [earlier try](event-loop.md) had found little gain. It compared single runs, one after the other.

## Fewer messages

Simulator, 9,600 nodes.

| Option | Effect | Kept |
|---|---|---|
| Enclaves follow the level in steps, in turn (eee6189) | A third fewer offers, but up to 7% more grants and 0.015 more misplaced: their error adds to the nodes' own | no |
| No grant that repeats a cut which the agent made itself | 3% fewer datagrams | yes |
| An agent's nodes renew at the same instants | 6% fewer datagrams and 11% more grants; on real processes 0.90 cores against 0.91 | no |
| Follow no node's noise | 12% fewer datagrams, and 0.58 misplaced against 0.35 | no |

A quarter of the datagrams to agents held only such repeats, so we expected far more of the second row. Most of them were also the node's renewal.

Changes of setting cannot be made fewer for nothing. Small jobs move about 1 MW a second, and the number of changes times their size must equal that.

## Where the loss goes

One `halcyon-day`, in percent of the ideal. A swing is any time with over 300 kW misplaced.

| | Simulator | Real, on 14 crowded cores |
|---|---|---|
| Swings of the large job, and time zero | 0.06 | 0.20 |
| Watts set on no node: slack, and handovers under way | 0.05 | 0.08 |
| Falls that no sensor has shown yet, and ended jobs | 0.05 | 0.05 |
| Margins | 0.06 | 0.05 |
| Steps | 0.03 | 0.03 |
| Whole score, with what is in no row | 0.27 | 0.44 |

The steady part is nearly the same in both. A swing takes 20 to 30 ms in the simulator and 60 to 130 ms on those cores, where 960 agents wait for a turn.
With 4,800 nodes on them, a stretch of swings scored 0.34 to 0.47, against about 0.30 in the simulator.

So no hop is left whose removal would bring 0.21 in reach:

| Simulator, 16 s with swings: 0.350 | `misplaced_pct` | Cost |
|---|---|---|
| A rebalance each 1 ms, and log entries at a third of their price | 0.350 | two thirds more entries |
| Half the slack | 0.337 | half as many offers again |
| Turns foretold 10 or 20 ms sooner | 0.01 and 0.03 worse | an early cut starves the whole job |

## Rounding that a few nodes paid for

The root's slack is a fraction of the machine, about 14 kW, and comes off the nodes at the level. With only eight there, they stayed 260 W under their ideal for
good, even at 2,048 nodes. The root now divides again without rounding if that would raise the level by over 2% of a range. In a 16 s stretch of `halcyon-day` that never happened.

## Against the release

Run alternately with 32c9820, alone on 32 cores, on seeds 201 to 203.

| | `misplaced_pct` | Cores: roots, managers, agents |
|---|---|---|
| `halcyon-day` at f8b125e | 0.33, 0.32, 0.31 | 1.25, 1.43, 3.38 |
| the release | 0.40, 0.42, 0.35 | 1.07, 3.25, 5.56 |
| `huge-day` at caeafd0 | 0.63 (0.62 to 0.67) | 2.30, 4.25, 7.30 |
| the release | 1.13 (1.07 to 1.19) | 1.60, 9.94, 12.04 |

The release's first two `halcyon-day`s met a busy host, so only the third pair is fair.

`fast-swing` was 2.19 at 6dbe030 on 20 cores, and 2.86 at 7e42a48 on 16. In the simulator it went from 1.04 to 1.23 by the time of the probes' cycle, and
stayed there. The rest of the difference may be the cores, or the gap between a manager's turns; they were not told apart.
