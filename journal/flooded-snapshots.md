# What a flooded book costs in snapshots

**Problem.** Since format 7 the book [keeps ended runs for five minutes](bugs/bills/months-end-forgets-uncounted-jobs.md), up to 60,000 where 0.6.0 kept 10,000. A root's disk needs several times a snapshot, and a root that lags is sent one.

`BenchmarkBusyBook` ends jobs on 2,000 nodes for 330 s. Times are a thread's CPU on a shared EPYC, in one run of three snapshots.

| Ends a second | 0.6.0, MB | Before | Compressed |
|---|---|---|---|
| 30 | 8.6 | 8.6 | not flooded |
| 100 | 7.9 | 20.4 | 6.1 |
| 200 | 7.1 | 35.4 | 10.2 |

| At 200 ends a second | 0.6.0 | Before | Compressed |
|---|---|---|---|
| Copying the runs at the desk; encoding them, ms | 25; 60 | 178; 283 | 271; 468 |
| Reading a snapshot, ms | 85 | 429 | 688 |
| Seconds between snapshots, from the log's growth | 58 | 288 | 83 |
| So their share of a core, % | 0.15 | 0.16 | 0.9 |

The copy is the same in the last two columns, so a part of their difference is the host's.

| Option | Why not, or why |
|---|---|
| Forget a run once it and its neighbours are counted | The manual promises five minutes for dates |
| Keep the encoded runs from one snapshot for the next | Some fields of an ended run change with no note. A stale one would make roots differ |
| **Compress the runs while the book is flooded, a thousand at a time** | Chosen. Other snapshots are as they were |

**Cost.** A snapshot is due when the log has grown by its size, so smaller ones come more often. The book itself still takes up to six times the memory.
