# Where a first list's time goes

**Problem.** A first list of 8,200 jobs on 250,000 nodes took 326 to 412 ms, from the client to the answer. The limit is 15 and the aim was 80. **It still misses that aim.**

`BenchmarkLargestScheduler` has three roots in one process. Here it had four cores of a shared EPYC, with a load of 30 to 110 on 32.

## The time line

These are single requests, timed at the leader, in ms. The two on the right came before the new parser, and had two parts where there are now about three.

| Phase | Before | Larger parts | The same, while garbage is collected |
|---|---|---|---|
| Sending, screening and parsing the body | 35 | 39 | 53 |
| Its id, and counting its hostlists twice | 17 | 13 | 10 |
| Reading it against the state | 23 | 10 | 12 |
| Applying the parts | 158 | 35 | 85 |
| Their encoding and commits, and the loop's turns between them | 138 | 20 | 29 |
| The rest of the list, and the answer | 16 | 11 | 37 |
| In all | 387 | 128 | 226 |

The list was twelve parts in series. Each had a commit and cleared a megabyte.
I had expected the commits to be most of the wait. They took about 5 ms each, so under half of that row.

## Changes

Seven runs of each, in turn. The host's noise is larger than the last two gains.

| Version | Median, ms | Least; most |
|---|---|---|
| 0.6.0 | 412 | 369; 940 |
| **All changes** | **193** | 113; 406 |
| Without parts of ten steps | 363 | 161; 717 |
| Without short loops over the seats, which let the processor fetch many at once | 237 | 130; 608 |
| Without the quicker JSON parser | 232 | 155; 349 |

A later seven pairs gave 438 (349 to 694) against 239 (172 to 544). In `BenchmarkFirstList`, a root's CPU for the parts went from 44, 53 and 61 ms to 32, 55 and 48, and the leader's reading from 8 to 11 ms to 4 to 8.

**Costs.** The longest part went from 10 to 12 ms to 24 to 31, and in a flood of lists from 12 to 21. A lowering can wait for one. `crowd overload` was not run again.
The burst of 1,100 ends that follows had medians of 212 and 167 ms, against 127 and 151, with a worst of 456. Three of the variants had 131 to 173, so this may be a collection of garbage that now comes later. It was not traced.

## What stands in the way

A profile of a real leader had 55 ms in the API, 60 in applying and 14 in reading, on the crowded host.

- The body is read three times, and encoded once more for its id. The schema's check needs a tree of maps, and the id must stay what 0.6.0 computes. One pass would need a second validator.
- Each range of seven nodes misses the cache three times: for its seats' addresses, for the seats, and again for their numbers. Only a table of ranges would end that, and every reader of a node's job would change.
- Parts that are under way together would save about 8 ms, and make a lowering wait for two. That was weighed on paper.
- A list with the jobs' starts, as Slurm's is, also waits for the desk before each part. That was not timed.
