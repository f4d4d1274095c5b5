# Counting each job's energy, and keeping it

**Overturned** by [one-author](one-author.md), but for the file in which records are kept.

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

The plot is copied over the same connections. A backup is the snapshot and then the same batches that a root would copy, each a gzip member, so the leader holds one at a time
and an older backup is a file with none. A root takes them in before the restored cluster exists, since after that a restore that was interrupted cannot be done again.
With 680,000 jobs the file had 10 MB, and took 14 s to save and 20 s to restore at a load of 150 on 32 cores. Those records are more alike than real ones.

## Accuracy

A tally runs from when its node heard of the start to when it heard of the end, on the node's own clock. The auditor goes by the true times.

| how it is fitted to the job's notices | jobs over 1% on `three-failures`, of 68 | worst on `ride-through` |
|---|---|---|
| by its length, with one reading for the time at each end (58aec54) | 38 | 1.47% |
| **by its age, with the node's draw before each end** | 4 | 0.14% |

- A length cannot tell a slow clock from a late start, or show that both ends were late. An age can: each message ties the node's clock to the root's. A message that lay in a paused
  manager's socket is told from drift by the 5% that drift cannot pass.
- A job of 14 s came out 7% high with no gap after all roots restarted 1.3 s before its end. The excess was 5.5% of its time at the draw of the job before, which is what a delay of 60 ms
  between two sightings a second apart gives when it is taken for drift. Assuming no drift would be as wrong for a clock that has some, so the time in doubt is now a gap.
- One reading cannot stand for the seconds in which a cut-off node fell to its floor, lost one job and got the next. The agent keeps eight stretches, and joins the two most alike.
- Telling nodes the time of a notice would have been exact, but puts a time in every roster and grant. Not built.
- On a sensor with no window, a reading stood for all the time since the last, and a job of 128 samples whose setting kept changing was 1.32% off. A change of draw is now dated by the setting's.

The four that are left were on agents that were paused for 5 s. Nobody read their sensors, and the records show that as a gap.

Against the auditor, in the simulator unless it says otherwise, for jobs of 100 samples or more. Errors are beyond the device's bias.

| day | jobs | with a gap | worst with none |
|---|---|---|---|
| `halcyon-day` | 1,256 | 0 | 0.47% |
| `rough-day` | 1,265 | 0 | 0.49% |
| `lone-manager` | 1,194 | 0 | 0.51% |
| `inband-day` | 1,049 | 0 | 0.05% |
| `three-failures` | 68 | 4 | 0.20% |
| `three-failures`, real processes | 68 | 4 | 0.32% |
| `ride-through`, real processes | 69 | 0 | 0.27% |

No job of `bmc-day` lasts 100 samples. Three that did, on `bmc` devices through failovers and a cut, were within the bias.

## Naming the circuit

An agent knows only that some circuit holds it, and a manager knows a part's number. A name in each offer and grant would load the lease path. So once a second a manager tells the roots how many
of each job's nodes each part holds, and they look up the name. The same message gives the leader each part's energy.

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

An empty root copied a full archive in 19 s, before the rests were added. The [manual](../docs/past.md#where-it-is-kept) has the times of `job show` and `usage`.

## Under a flood of notices

None of that was measured under load, and `crowd overload` then took a root to 985 MB and a lowering to 456 ms. Profiles of the leader and the managers showed why.

| Cause | Share | Change |
|---|---|---|
| Each job got a map sized for all its nodes, and lingered for 30 s whatever their number | about 330 MB of the peak | Maps grow as needed. The oldest ended jobs stop lingering past 300,000 tallies |
| A start on shared nodes told the book of all 32 jobs of each | 3 of the leader's 35 s of CPU | Only jobs that gain or lose nodes are told |
| The book was encoded into one growing buffer | up to 2.6 s of copying | It is saved a run at a time, and without the runs that are archived |
| A manager sent all its tallies to five roots every 200 ms | 38% of the managers' time, and 50,000 datagrams a second at the roots | One a second for each node, the newest of each: 5%, and 16,000 |

Sending tallies to the leader alone would have cut the datagrams fivefold too, but it leaves the load on the one root that matters, and an election would lose counts. It was not built.
The price of the pace is a gap in the records of jobs that last under a second on most of a manager's nodes.

## What went wrong

- A job whose start and end both met an election was 2.7% off. Notices are now dated from the client's first try.
- Notices were dated by the leader's own clock. One that was an hour fast put a job's start after its end, and its energy was lost with no gap shown. Each root now corrects its clock by the majority's.
- A closed tally's three sends went a second apart while the next job was young, so a power cut of all roots just after an end lost the whole job. They are now at least 5 s apart.
- Leaving `copying` as soon as one other root had been read to its end let a leader answer from half an archive, while it still read the third root's.

## Left out

- A shared node's energy is not split. The other jobs show a gap.
- A long job counts on the day that it ends. Spreading it would need its energy by day, which nobody counts.

## Details beyond the manual

Jobs are dated by the roots' clocks. A job that they date on a day that has only totals left is counted on the newest day.

Roots fetch missing records from each other. They call each other under `/roots/`, with a key that derives from their certificate's.

| | | |
|---|---|---|
| energy | `energy_j`, `measured_s` | what its nodes' sensors measured between its two notices, floors included. `null` if nothing was. While it runs this is about 3 s behind, or 2 s more for each 1,000 jobs beyond 2,000 |
| gap | `gap_s` | time that nobody measured, and that the energy leaves out |
| draw | `mean_draw_w`, `peak_draw_w` | of the whole job. The peak is the highest of sums taken twice a second, or less often with over 2,000 jobs running |
| throttled | `throttled_s`, `throttled_by` | time in which the readings showed a node held back, over 2% of its range under its estimated demand, or drawing all of its floor or of a ramp's setting. Sensors can miss short peaks, so where none was seen the answer is `cannot tell` |
| withheld | `withheld_j` | an upper bound: the highest setting less the actual one, over the time measured. The truth is anywhere from 0 to that, since a node reads the same whether it lacks 20 W or 1 kW. Only a sensor with a `flag`, and a `window` as long as its `sample`, can take free time out of it |

| throttled by | meaning |
|---|---|
| `cap` | the cap, less any other loads |
| `limit` | a [named limit](../docs/limits.md), which `limit` names if it is among the job's first eight |
| `circuit` | the limit of a [circuit](../docs/circuits.md), which `circuit` names in the same way |
| `ramp` | the [ramp](../docs/limits.md#ramps) of `ramp set` |
| `under_minimum` | a limit left too little for the jobs' [minimums](../docs/operating.md#a-job-needs-its-power), and this one's gave way |
| `catching_up` | nothing bound, and the watts were on their way |
| `no_lease` | the node had fallen to its floor |
| `departing` | the node was kept at its floor, since its device had not followed its grants |

Each agent keeps its node's readings, and splits them at a job's start and end. So late messages, takeovers, moves and elections lose nothing. For a job of 100 samples or more with no gap, the energy is within 1% plus the sensor's `bias`. That assumes that the delays to and from a node have at some time been about equal. After an election, one start or end may be off by the difference between the two leaders' clocks.

A job that is suspended or requeued has one run for each start, and `job show` lists up to 19 `earlier` ones, with their total. A run goes on through a repeated start on the same nodes, a new name or a resize.
Its `nodes` are the most that it had. A job with another user or account under the same id is a new run, and inherits nothing; `job show` lists the old one as `another job`.
Starts and ends are dated by [a majority of the roots' clocks](../docs/limits.md#clocks). If those are stepped while the roots run, a job's dates show the step, and its length and energy do not.

After a restore, a job that ran during the backup is billed further only if its nodes, the scheduler's list or an end notice show that it ran on. If a kept `jobs.db` shows
that the run had ended, the time after the restore is a new run. A `jobs.db` that is deleted under a running root is written again within 30 s, or as the root stops.
Records are never copied from a `foreign` root. A root that was down itself cannot say how long none led, and records only its election.
