# How do bills leave the leases' loop, when dates can end a job?

**Problem.** After [the waste was removed](bills-on-the-loop.md), bills still had 45% of a flooded leader's loop. A flood of lists delayed a lowering by up to 766 ms, and a first list of 8,200 jobs on 250,000 nodes took 386 to 608 ms. The aims were 300 and 80 ms.

Unless it says otherwise, each figure is a thread's CPU time on a Xeon with a load of 70 to 200 on 32 cores.

## What a lowering waited for in a flood of lists

I had expected the collector's turns. `BenchmarkListFlood` showed two other things. A list that replaces all of 19,600 jobs had no room to start any in a part, so it was one entry of 364 ms. And each list grew the log by 2 MB, so a snapshot of 124 ms followed every second one.

| Change | Longest entry, ms | Longest hold for a snapshot, ms |
|---|---|---|
| Before | 364 | 124, and a wait for three other threads |
| A list ends its jobs in parts too, before it starts any | 33–48 | |
| A snapshot copies the jobs and the runs, and encodes them afterwards | | 93–127 |
| The desk | 21–24 | 33–48 |

The copy alone gained little: a run has 832 bytes, and 60,000 of them take about as long to copy as three threads took to encode them. It pays only at the desk, where no lease waits for it.

Parts that end jobs needed two guards. A list must be known to be this cluster's before its first part, and its own parts must not make it look overtaken by a newer list.

## The desk

| Option | Why not, or why |
|---|---|
| Lists decide which jobs run from their own lines, and all dates are facts | Weighed on paper. Formats 4 and 5 would keep the old dating beside the new, and a date that ends a job would need a second entry |
| `Apply` queues the facts, and the loop works them off when it is idle | Weighed on paper. It has no threads, but one entry's work would have to be cut into slices, and it still takes the loop's time |
| **`Apply` describes the entry, and one goroutine does all work on the book in order. An entry that needs the book waits for it** | Chosen. The book is the same to the byte, so it needs no new format, and old logs are their own test |

The obstacle had been that dates feed back into which jobs run. But they do so only for a job that still runs. Notices, counts, parts of lists and the dates of jobs that have ended have no feedback, and they are all of a flood.
The rest waits: dates of running jobs, a recovery, a month's end. So that leases do not then wait for a long queue, notices are held while the desk is 250 ms behind, and all notices until it is within 20 ms once dates are coming.
My first bound was 50 ms for all, which made a long list wait for its own runs to be placed.

The state keeps seven values of the book's head for itself, such as its clock. `State.Book` waits for the desk, so a caller that knows nothing of this is slow, and never wrong.

These are three runs in turn, in ms for each 6 s of a flood.

| On the loop | Before | With the desk |
|---|---|---|
| Small notices: the entries; counts; the collector's turns | 866–1,052; 150–155; 1,617–1,666 | 555–699; 15–17; none |
| Large notices: the same | 1,064–1,298; 287–330; 541–623 | 721–890; 5–7; none |
| Six lists of 19,600 jobs: the parts; counts; turns | 1,402–1,550; 255–291; 444–476 | 480–543; 80–92; none |

On real processes, `crowd overload --only lists` ran twice in turn, on 20 shared cores at a load of about 90. It has not run on idle cores, so the aim of 300 ms is not shown.

| | Before | After |
|---|---|---|
| The slowest lowering with no flood, ms | 244, 170 | 220, 174 |
| In a flood of lists | 991, 190 | 310, 272 |
| A root's peak memory in that flood, MB | 260, 187 | 351, 310 |

The memory is most likely the copy of the runs, and the facts that wait.

**Checks.** The released logs replay to the same states. In the random logs, a twin keeps its book at a slow desk and must match, also under the race detector. `TestABookThatIsStuckHoldsUpOnlyNoticesAndBills` stops every root's desk for over 10 s: a lowering is enforced, and the job's bill has no gap.

**What it does not give.** The book still depends on the order of its facts, since that is what old logs mean. An entry with dates of running jobs still runs the dating inside `Apply`. After a panic at the desk, the running jobs are taken from the book and the facts, and not from the state.
The simulator has no desk, so no seed has a book that lags.

## A first list

`BenchmarkFirstList` is the roots' part. Each row adds to the one above.

| Change | The leader reads it, ms | Each root applies it, ms |
|---|---|---|
| Before | 35–41 | 157–169 |
| The desk; a range is found from its numbers, with no name written out; no node is visited to see that it has room | 15–19 | 92–107 |
| Each node's jobs are in a seat of 56 bytes, and seats lie side by side | 17 | 81 |

Seats gained less than the 45 ms that I had reckoned. A job's ranges have seven nodes and lie anywhere, so the list still misses the cache 36,000 times. Jobs hold lists of seats, and are ranges only for the book.

From the client to the answer, `BenchmarkLargestScheduler` runs three roots in one process. **The list misses its aim of 80 ms.** These pairs ran in turn.

| Load on 32 cores | Before, ms | After, ms | 1,100 ends at once: before; after |
|---|---|---|---|
| 45 | 702 | 504 | 185; 385 |
| 60 | 725 | 574 | 261; 306 |
| 83, then 100 | 867 | 1,239 | 351; 633 |
| 167 | 639 | 466 | 354; 281 |
| 149 | 630 | 422 | 233; 258 |

The burst of ends was slower in four pairs of five. Each entry now wakes another goroutine, and that may be why; it was not traced.
What is left of a list, in CPU time, is about 45 ms for the API to parse and check the body twice, 17 to read it, and 81 to apply it, with thirteen commits in series. A quicker JSON library would have saved 10 ms.
80 ms needs one parse, jobs that are ranges in the table too, and parts that are under way together.
