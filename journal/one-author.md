# One author for each bill

This overturns [job-records](job-records.md), in which every root made its own record. It was written after the change, from its commits and from new measurements, so trials that left no commit are missing.

**Problem.** An agent counted from when it *heard* of a job. Each root fitted that count to the job's dates by when messages had arrived, so each root guessed another bill, and nine tie-breaks chose among the guesses.
[Each patch let another wrong record win](bugs/bills/README.md). The code had doubled to 3,901 lines, one billing seed in 150 still failed, and two scripts gave wrong bills with no fault at all.

## Options

The first three were weighed on paper.

| option | mends | leaves |
|---|---|---|
| finished records go through the log | the ranking, and reads from a majority | the leader's guess is as wrong as any other root's |
| node counters are stored, and priced by `sacct` | lost notices and requeues | whole seconds miss 1% on a short job, and counters every 10 s take 660 MB a day |
| the leader tells each node its jobs' dates, and every root adds the answers | dating by arrival | a root's work follows the nodes, and roots that heard different answers still need a ranking |
| **the leader asks what some nodes drew between two times** | all of these | chosen. An agent must remember its draw, and know the leader's time |

An answer is a fact about nodes and a period, and names no job. So it does not matter who gives it, when, or how often: the log takes a count only if all its region is still owed.
Managers add up their nodes. Nothing is subtracted from a sum: a changed date drops the sums that it touches and asks again, so a node that cannot answer twice leaves a gap.

## What it gave

| | before | after |
|---|---|---|
| billing seeds that fail | 8 of 1,200 | 2 of 6,500, of which one is mended |
| worst bill with no gap, 9,600 real nodes under every fault | 1 to 8% off, in seven bills | 0.34%, in three runs with 3,059 long jobs |
| the same at 512 nodes | | 0.13%, in six runs |
| `usage` after an upgrade with 400,000 jobs | 59 s | 7.3 and 8.5 s, at a load of 115 on 32 cores |
| lines in `joblog` | 3,901 | about 1,950, and 390 for upgrades. The [draw's past and the search](draws-past.md) then added 200. Keeping a transaction's first error, in place of returning each, and some merged helpers left 1,998, and 450 for upgrades |

The code as a whole is no shorter: `billing` has 1,700 lines, and agents and managers gained some. The leader's share takes 4 to 5 ms a second with 600 jobs on 9,600 nodes, 6 to 10 ms on 250,000, and 7 to 11 ms with 50,000 jobs (`BenchmarkASecondOfRunningJobs`).
Those jobs have neighbouring nodes. One of 3,000 scattered ranges held the loop for half a second, which that benchmark hid.

## What went wrong afterwards

| found by | wrong | change |
|---|---|---|
| a test that failed one time in three | after an election a job kept a gap of 9 ms. The new leader's clock was 11 ms ahead, and agents took any jump beyond their own drift for unmeasured time. It showed only when two grants came 100 ms apart, as at a job's end | a jump of up to 250 ms is time in which nothing was drawn. Spreading it over the last readings would charge for time that never was |
| a day of partitions, after an unrelated change | a gap of 1 ms. A manager answers for a silent node by two of its counters, and those did not follow a correction of the dates between them | the counters are part of the dated past |
| a fixed case | after the clocks stepped back, a list could not date an end, which seemed to lie before the start | the start is read by the present clocks |
| a storm seed | two replicas stored different states. Runs that begin together are ranked on their first node, and a snapshot lists nodes in another order | the lowest node decides |
| billing seed 8502 | 23% too little, with no gap. A restore lost a job's start, a kept file gave its sum, and a list then moved its end. The sum was cut at its mean draw, against the rule above. Both managers' clocks had stopped in that seed, and were suspected first, wrongly | such a run is a gap |
| billing seed 3411 | `usage` refused for good. All roots were killed 2 s after a restore, before their files said how far the backup had reached, so they took all the past for missing | the restore writes that with the records |
| billing seed 6627, at ce9f89bb | 3.4 s of one node were billed twice. A guest came and went in the time that a restore lost, and a kept file had its record. The host was then counted again for that time | **none yet.** The likely cause is that the node's grants went on naming the host, which is all that the book has to go by |
| two other seeds | nothing: the check held a run of 3 ms to the energy of 10, and took a true record from before a restore for a changed one | the check interpolates, and knows that case |

## Upgrade and backup

| change | time |
|---|---|
| none | `usage` after the upgrade from 0.2.0: 11 and 17 s |
| map the new file at once; bbolt copies a whole open transaction each time that it maps more | 7.3 and 8.5 s |
| none | a backup of 13 months: 11.3 to 11.8 s |
| records are not decoded, and tables are checked together | 9.3 to 12.0 s, which is no clear gain |
| gzip leaves the API's turn, since a rest as long follows each turn | 13.5 to 14.0 s before and 10.3 to 12.3 s after, on a slower host |
| encoding leaves it too, and runs beside the next read | the server's part fell from 11.3 to 4.9 s, on a busy host |
| the client's check fills its buffer; the decoder had gone through each batch 16 times | the client's CPU fell from 4.4 to 1.8 s. The whole now takes 6.5 to 6.9 s at a load of 113, and took 8.7 s once |

Agents of 0.3.0 answer no question, so their time is a gap. The upgrade's steps said that only the roots had to be done in one sitting, and a site that left its agents
for later would have had no bills until then (`unbilled-until-agents-upgrade`). The steps now say so. Reading the old tallies at the roots would bring back the design that this one replaced. [Managers now read them](bugs/bills/unbilled-until-agents-upgrade.md).

The profile of the functions explained only half of a backup's time. The rests and the client were not in it.
