# How does a bill cost the same on a node with 512 jobs?

**Problem.** With 128 jobs on each of 64 nodes and 200 ends a second, bills [lagged by 66 s](late-bills.md#crowded-nodes). With 512 on each of 16, none of 16,192 jobs had any time measured 44 s after the last end.

All figures are from a shared EPYC with a load of 25 to 90 on 32 cores, where equal runs differ by up to a third.

## Where the time went

`BenchmarkPackedNodes` at 128 jobs gave 35% to finding a run's neighbours, and most of the rest to reading them. Each visit did that up to three times: to have neighbours counted again, to see who takes the node, and to add up the stakes.
A neighbour cost about ten misses of the cache, and the index looked through all jobs of 32 nodes to find them. The collector may use a third of a core, so it fell behind. A late visit then finds that its neighbours have been counted past its change, and has them counted again.

## Options

| Option | Why not, or why |
|---|---|
| A running sum for each node, of its energy for each share | Weighed on paper. A job would cost the same however many it has beside it. But every late date, share or doubt rewrites the sum, so the present way would have to stay beside it |
| A mark for each node, of how far its jobs are counted | Weighed on paper. Ends within one turn come in any order, so about a third would miss the mark and read all runs |
| A fast way only for jobs with equal shares | Slurm's hook is not told shares, so each job has none until the next list |
| **The index lists a job with one node under that node. The collector keeps an outline of it there: its rank, its stake, and how far it is counted** | Chosen. An entry with no outline is read in full, so the book and its followers know nothing of this, and no format changes |

The work is still a pass over the node's jobs, but at a few nanoseconds for each.

## Results

The benchmark has 8,192 jobs, of which 200 end in a second. These are ms of CPU for each second, with entries.

| Shares come by | Before: 16; 128; 512 jobs a node | After |
|---|---|---|
| Notices | 87; 333; 860 | 48; 58; 102 |
| A list every 10 s | 120; 509; 1,581 | 56; 96; 98 |
| Nothing | 41; 157; 430 | 24; 26; 42 |

| Each change alone, at 512: the new code without it | Notices; lists; none |
|---|---|
| Outlines | 722; 1,133; 504 |
| Taking cells that follow each other as one answer | 116 against 91; 102 against 96 |
| Counting again only where a former sum still stands | No difference, to the allocation. It was removed |

Without outlines, the lists by node and the other small changes gain at most a quarter. Joined cells are also rounded once, where each half second was. That had put a job of 2 W at a peak of 4.

On real processes with two cores, such jobs ran for 40 s, and the last 8,192 then ended at once.

| Jobs on a node | Before | After: no job has a gap of over 0.1 s by |
|---|---|---|
| 512, three runs in turn | Nothing measured after 9 s; the leader took 0.73 to 0.75 core | 5, 9 and 5 s; 0.52 to 0.65 core |
| 128, one run | 45% gaps after 45 s | 8 jobs still had one after 2 s |
| 512, with shares by a list every 10 s; one run | Nothing measured | 0.07% gaps after 10 s |

The jobs' energy came to 2,503 to 2,517 W for nodes that drew 2,500, over a time that the script knows only to a few tenths of a second. One run kept gaps of 0.06% in all, which were not traced.

`TestOutlinesSayWhatTheRunsThemselvesWould` compares both ways on random books. The 250 billing seeds from 980000000 gave the same verdicts before and after.

**A wrong guess.** The first benchmark ended a job and started the next in one millisecond. No share then changed, so it never asked about cells.

## What stands in the way

- A job among 512 still costs twice what one among 16 does. Most of the difference is adding up the node's changes of stake, which each job does anew.
- After a restore, each revived job asks its node about its own lost time, and a node answers twelve questions a second. With 512 jobs, later bills waited about 55 s.
- A start or an end copies its node's list of jobs, which takes 17 µs at 512 and 5 at 16. A list that repeats such jobs is logged whole, and takes 40 ms where others take 11 (`BenchmarkPackedList`).
