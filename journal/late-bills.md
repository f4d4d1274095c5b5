# Late news and full books

Bills went wrong without a gap in three ways: a run escaped the cut at a month's end, a bound dropped something silently, or a connector sent a guess as a date.
The billing seeds saw none of this. They began on 28 March, had no shares, and judged each record by its own dates.

## The check

A seed now draws a month's end, shares, and a scheduler that dates every run. Each job's bill for each month must be within 1% of what the true schedule
gives, or have a gap that covers the rest. No record may span a month's end. Seeds in package `billing` do the same with a book that has room for five runs.

The check found three more bugs in the fixes below. A date within 1.5 s of a month's end snapped onto it, as it does onto a notice. A run that a file
had from a month's end outlived an earlier end of its job. A guessed record stood against a dated one after a second restore.

It excuses a job whose start no log and no file kept through a restore, and that job's sharers. Dates cannot add such time, since other jobs' records may have it.

## Months

| Option | Result |
|---|---|
| Divide only the record, and leave the run whole | Not built. Restores match records to runs by their keys, so the second record would have passed for a lost run |
| Cut a run in doubt at once | Not built. Its first part would need a guessed end that is later taken back, for every job of every such restore |
| **Cut once the run's fate is known, and never let a sum span a month's end** | A late cut moves sums, and asks no node again |

The first cut counted the rest of each run anew, and had all its neighbours counted again. The new one changes nothing for them.

## Forgetting

| Option | Result |
|---|---|
| Keep a run until it and its neighbours are counted | Not built. One dead node keeps every later run, and a late date still finds its run gone |
| **Keep every run for five minutes, up to 60,000** | 30,000 jobs have no gap 12 s after a month's end. 19,700 had one for good |

## A date for part of a sum

The first idea was to divide the old sum by node time, as is done for kept records. That is wrong with no gap if the node that left was idle, as a crashed pod's is.
So the leader asks that node and subtracts its answer. If it has forgotten too, the bill loses the most that it can have drawn, and a gap covers the doubt.

The first test for when to do this compared node time, and once replaced an exact count with a worse one: a guest's time looked like forgotten time. The book now counts what the nodes failed to measure again.

## Crowded nodes

64 nodes had 128 jobs each, and 200 ended in a second. The guess was that comparing neighbours cost the time, and a benchmark with nodes that answer at once agreed.
On real processes the nodes were the limit: each job asked about each of its half seconds, and a node answers twelve questions a second.

| Change | Benchmark, CPU for each second | Real processes |
|---|---|---|
| Neighbours with even shares are not compared in full | 0.56 s | 86% gaps 100 s after the last end |
| Each half second is asked about once, and no peak is searched for | 0.24 s | No gap after 66 s |
