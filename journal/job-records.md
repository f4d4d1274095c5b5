# Counting each job's energy, and keeping it

**Problem.** Nobody could say why a job had been slow last night, or what to charge for it. The energy must be within 1% for a job of
100 samples, through failovers. A month is 600,000 records, and none of this may slow a lease.

## Who counts

The first three were weighed on paper.

| option | why not, or why |
|---|---|
| the root sums `Readings` | they come once a second, and a job of 100 samples may last 5 s |
| the manager sums reports | agents report only news, and a takeover loses the sum and 300 ms more |
| agents count, and the manager sums by job | a node that moves is in two sums or in none, and an agent's restart must be remembered through a takeover |
| **agents count, and every root keeps each count** | chosen. A tally is cumulative and has an id, so the newest wins by any route. Managers only pass them on |

## Where it is kept

| option | why not, or why |
|---|---|
| in the state | 120 MB in every snapshot, and held twice while one is made. Not built |
| through the log, into a file | entries that leases wait behind, and a root that gets a snapshot has holes all the same. Not built |
| **a bbolt file on each root, which copies the others'** | chosen. The copying is needed in any case, so it is the only mechanism. Of two records of one run, the one with more time measured wins |

The price is that a backup does not hold the records. The plot is copied over the same connections.

## Accuracy

Against the auditor, in the simulator, for jobs of 100 samples or more. Errors are beyond the device's bias.

| day | jobs | over 1% | with a gap | worst with none |
|---|---|---|---|---|
| `halcyon-day` | 830 | 1 | 0 | 1.01%, a job of 110 samples |
| `rough-day` | 830 | 0 | 0 | 0.52% |
| `lone-manager` | 787 | 0 | 0 | 0.89% |
| `inband-day` | 670 | 0 | 0 | 0.04% |
| `ride-through` | 12 | 1 | 0 | 1.5%, a job of 11 s that ended while many of its nodes were cut off |
| `three-failures` | 5 | 4 | 2 | 2.0%, with half the nodes' clocks 5% slow |

On real processes, `ride-through` gave 1.55% for the same job, and at most 0.43% for 27 others.
A test kills leaders and managers within 100 ms of starts and ends, and the worst there is 0.8%.

## Cost

| | without | with |
|---|---|---|
| `halcyon-day` in the simulator: `misplaced_pct` | 0.27 | 0.27 |
| datagrams a second to or from agents | 39,015 | 38,964 |
| tallies and draws a second, to all three roots | | 844 |
| `small-day` in the lab, two runs: `misplaced_pct` | 0.79, 0.73 | 0.71, 0.66 |
| its managers' cores | 0.31, 0.33 | 0.31, 0.32 |

In those lab runs each root had a full archive, and was reading the others' from the start. That took the roots from 0.5 to 2.2 cores,
so copying now rests for as long as it works.

With 700,000 jobs and 410 days of 2,000 users, the file has 440 MB. On 32 cores with a load of 60 to 80, whole commands took 49 to 129 ms for
`job show`, and 0.4 to 0.9 s for `usage` by user over all days. An empty root copied it all in 19 s, before the rests were added.
`go test -bench . ./internal/root/joblog` builds such an archive. Nothing was measured at 100,000 nodes.

## What went wrong

- Taken as they came, tallies missed 1% for 3 of 787 jobs on `lone-manager`. They are now fitted to the time between the job's notices.
- The first fit looked only at a tally's length. A job whose start and end both met an election had the right length and was 2.7% off.
  Notices are now dated from the client's first try, the root knows how late each was saved, and the agent gives its draw from before it heard.
  That made the day with slow clocks worse, 2.0% for 0.5%, since time that a clock loses is taken for a late start.
- Leaving `copying` as soon as one other root had been read to its end let a leader answer from half an archive, while it still read the third root's.

## Left out

- A shared node's energy is not split. The other jobs show a gap.
- A ramp is reported as the cap, and a circuit is not named, since an agent knows neither.
- A long job counts on the day that it ends. Spreading it would need its energy by day, which nobody counts.
- Circuits have no energy counter. Their draw needs every node's reading, which managers send only while someone looks.
