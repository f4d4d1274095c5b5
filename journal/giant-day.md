# Why 250,000 nodes on 32 cores break `reuse`

**Problem.** `giant-day` misplaced 2.6%, where the aim was 0.6, and broke `reuse` in every run. **Both are still missed.**

## Where the loss goes

A trial build had managers log their paces and counts.

- **The rule that breaks** says that the shortfall may not stay above 0.5% of the cap for 10 s. Unless the host takes cores away, the nodes are never owed too much.
- **It breaks in one place.** A job of 104,000 nodes starts at 30 s, and swings every 2.8 s. Each swing still shows when the next comes, so the first dip under 0.5% comes after four periods, or 11 s.
- **Quiet seconds misplace 0.3 to 0.9%, and one with a swing 3 to 13%.** A swing writes to every node. A manager then gets about 0.2 core for its 3,900 nodes.
- **A pace saves little.** At 0.2 to 0.35 s, a node sends 2.9 to 3.4 reports a second, against 4.7 in a small run with no pace. Two are renewals, and its agent still takes 20 samples.

The simulator shows that speed alone explains this. It played 16,000 such nodes under four managers, whose costs were multiplied:

| Costs times | 1 | 4 | 6 | 8 |
|---|---|---|---|---|
| `misplaced_pct` | 0.45 | 0.96 | 1.98 | 3.20, and `reuse` broke |

So 0.6% would take roughly twice the cores, or more.

## In the simulator

These are 4,000 nodes and one manager at eight times its costs, on two drawn days. It charges for messages only, so it flatters more passes and forecasts. Differences of about 0.15 seem to be chance.

| Change | `misplaced_pct` |
|---|---|
| None | 2.78, 2.90 |
| A turn under a pace gets 12,000 looks; 48,000, and not 4,000 | 2.44, 2.41; 2.23, 2.28 |
| **48,000, until a heartbeat has lately been 150 ms late** | 2.37, 2.28 |
| Wider steps; 6% of the range | 2.94, 3.22; 2.91, 3.43 |
| No inertia; 2.7 times as much; 6.7 times | 2.80, 2.88; 2.84, 2.81; 2.98, 2.73 |
| No gap between passes; four times the gap | 2.98, 2.92; 3.15, 3.15 |
| A pace rests no forecast | 2.96, 2.79 |
| A pinned node's news counts as large | 2.97, 3.12 |
| Large news waits a whole pace; a sixteenth | 2.68, 2.80; 2.81, 2.87 |
| Small news waits three paces | 2.86, 2.96 |
| A pace fades four times as fast; as slowly | 3.27, 3.54; 2.69, 2.53 |
| No pace from pings; none from a node's own round trips | 3.14, 3.07; 2.78, 2.94 |

The second day broke `reuse` in every row but two: steps of 6%, and no rest for forecasts.

## On 32 cores

Each is one run of seed 5. The two groups had different hosts and builds.

| Change | `misplaced_pct` | `reuse` | Single notices: p50; p99, ms |
|---|---|---|---|
| At cfb79bc4: none, but profiled, and the host took 2.8 cores | 4.47 | broke | 103; 1,812 |
| No inertia, and a quarter of the gap between passes | 2.93 | broke | 56; 704 |
| Agents that preempt nobody, with turns 10 ms apart, and managers' 6 ms | 2.39 | held | 44; 831 |
| That, with no inertia, no pace from pings, wider steps and rested forecasts | 2.59 | held | 51; 1,120 |
| Near 1926434b: none | 2.72 | broke, 11.0 s | 71; 1,990 |
| 48,000 looks | 2.20 | broke, 11.0 s | 61; 926 |
| Managers at the roots' priority | 2.17 | broke, 10.9 s | 207; 3,101 |
| Both, with wider steps, agents that preempt nobody, and pings that slow no pass | 2.09 | broke, 11.0 s | 195; 2,779 |
| The same with ordinary agents, and managers' niceness at −8 | 2.15 | broke, 11.0 s | 101; 2,067 |
| The third row again, with 48,000 looks and wider steps | 2.46, and **15 drops** | broke, 12.9 s | 68; 1,667 |

Seven more runs tell little of their changes, since the host took 1.6 to 11.5 cores away. They misplaced 3.3 to 7.3%, and all broke `reuse`. The four that lost 3.7 cores or more also dropped 80 to 11,699 leases.

**Chosen: more looks, unless turns are already long.** With 4,000, a turn makes 400 forecasts and then sends 1,000 grants, presumably at a level that the next turn replaces.
The short bound stays for a manager whose heartbeats are late, since leases come first. With 16,000 nodes on one busy core, once each, the old rule dropped 17,974 leases, no short bound 183, and this one none.
A higher priority gains as much, but triples a notice's wait, and adds almost nothing to the looks.

## Wrong guesses

- **Inertia and the pace cause the shortfall.** Every way of easing the pace lost or changed nothing.
- **Longer turns had cured `reuse`.** It held twice, and then broke with the same switches on another host and build. Which of the two mattered is not known.
