# Which nodes to move when enclaves follow jobs

**Problem.** With `follow_jobs`, a job should span few enclaves. But a moved node sits at its floor for a moment, the
planner runs on the root's loop, and every move must leave each enclave ended or within 64 to 512 nodes.

**Choice.** Gather each job once, when it starts, into the enclaves that already hold most of it. Merges move whole
enclaves and splits move idle nodes and then whole jobs, so nothing parts a gathered job. Each move is valid by itself.

## Measured

`go test ./internal/regroup -run Churn -v` plays the 969 announced jobs of `churn.yaml` (24,669 node starts) on a model
in which moves take no time, with a batch every 100 ms. The variants were one-line edits of `f3a0482`.

| policy | busy nodes moved | idle | mean span | enclaves |
|---|---|---|---|---|
| fixed enclaves | 0 | 0 | 2.657 | 38 |
| large jobs packed to 512 | 11,949 | 29 | 1.014 | 38 to 49 |
| **to 448** | 10,138 | 40 | 1.018 | 37 to 41 |
| to 384 | 9,150 | 0 | 1.021 | 37 to 39 |
| to 448, count held at 37 or 38 | 10,489 | 101 | 1.018 | 37 to 41 |
| to 448, count left alone | 10,138 | 40 | 1.018 | 37 to 41 |

Packed to 512, a home has no room for other nodes, so the job founds new enclaves and more of it moves. 448 puts a
4,000-node job in 9 enclaves where 8 would do, for 15% fewer moves; 384 saves 10% more and takes 11. The band of a quarter
around nodes/256 never acted in this minute. It is there for long runs and for machines that start far from it.

Preferring idle nodes gains little here: the machine is nearly full, and the nodes that have to move are the job's own.

One `Plan` at 100,000 nodes (`-bench Plan`, on a busy machine) takes 0.07 ms with nothing to do, 0.3 ms for a full batch of
16-node jobs, 0.7 ms for a 4,000-node job, and 5 to 7 ms for a 40,000-node one.

## Following jobs against fixed enclaves

`churn` on real processes at `d9e7e3b`, against the same file with `follow_jobs: false`, on seeds 101, 102 and 103. Every audit passed.

| enclaves | `misplaced_pct` | `start_ms` p99 | `spread_w` | the leader's cores | the managers' cores |
|---|---|---|---|---|---|
| following jobs | 0.405, 0.434, 0.420 | 120, 110, 150 | 93, 109, 86 | 0.48, 0.50, 0.48 | 3.46, 3.64, 3.44 |
| **fixed** | 0.359, 0.388, 0.367 | 110, 150, 110 | 89, 105, 83 | 0.43, 0.48, 0.45 | 3.13, 3.42, 3.27 |

**Fixed enclaves are the default.** On every seed, following jobs misplaced about 13% more, cost more CPU, and did not even narrow the
spread within a job. The likely reason is that one level for the whole machine already treats a job alike in every enclave, so gathering
it gains nothing, while each moved node spends a moment at its floor.

## What went wrong

- The first version (`c89f19f`) looked up a job's nodes again for every home: 20 ms a batch for 40,000 nodes. It now does
  so once and keeps the strays up to date. The one lookup is still the largest cost.
- A job used to wait until none of its enclaves was busy. A large job is in nearly all of them, so one dead node would have
  kept it ungathered for good. It now goes ahead if three quarters of it can be reached.
- That fix oscillated, as a property test showed in its 1,332nd case: on a machine of three enclaves, one stuck, 449 nodes
  went to a fresh enclave in every batch. A job now gets one partial pass, and is given up after 8 batches for each home.
- Always founding new enclaves, with no look at where the job is, moved 303,977 nodes. That is no fair figure for the idea:
  choosing homes by share is also how a large job resumes in the next batch, and without it the job started over each time.
- The span is not always met. A job of 3,581 nodes on a machine of 4,097 stayed in 9 enclaves, not 8: the last one needed
  the strays to keep 64 nodes. The property allows that one enclave.

## Details beyond the manual

Each step names the revision that it answers. With `follow_jobs`, the root moves a new job's
nodes together in batches, and leaves alone any enclave where a move could get stuck.
