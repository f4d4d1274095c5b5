# Reads that are current, and cost the loop little

**Problem.** 40 pages and 40 people at terminals make about 220 calls a second. Each must show every saved change and refuse a revoked token,
and the loop that answers them also renews every lease.

| option | why not, or why |
|---|---|
| a barrier and a copy of the state for each call | a pass over every node, on the loop, for most calls. Not built |
| a cache with a lifetime | `cap set` and then `status` could show the old cap. Not built |
| **a shared barrier, then a cache that must cover what the barrier saw** | chosen |

Callers that arrive together share one barrier, at most one every 10 ms. A copy is reused only if no operator's change was saved or enforced since
it was taken; job notices count only for answers that name jobs. Hostlists, JSON and gzip are made once for each copy, off the loop.

## Answers that name jobs

At first `job list` and `why` waited for the next copy whenever a notice had been saved, which on a busy machine is always. Taking copies
more often would put a pass over every node on the loop for most calls, and ignoring notices would hide a job that has just started.
A job never gains a node, so the loop now compares each job's size with the last copy's, and hands over the nodes of those that differ.
The rest of the copy is shared. That may happen 16 times between two copies.

Whole commands, while a shell loop announced jobs, on 32 cores that other work shared:

| | waiting for a copy (a5ac48e) | changed jobs only |
|---|---|---|
| 9,600 nodes, 61 jobs | 292 to 403 ms | 23 to 44 ms |
| 100,000 nodes in a drawn scenario of 3,387 jobs, `job list` | 923 to 1,131 ms | 150 to 343 ms |
| the same, `why` | 733 to 894 ms | 45 to 240 ms |

The first call after 5 s without one still waits for the managers' readings: 167 ms at 9,600 nodes.

## Measured

`cmd/crowd` beside `lab run`, on 32 cores that other work shared, with and without the crowd in turn. `status` includes a new TLS connection.

| | `status` median | worst | `misplaced_pct` without | with | leader's cores without, with |
|---|---|---|---|---|---|
| `halcyon-day`, first 20 s | 14 to 15 ms | 94 ms | 0.35, 0.33, 0.37 | 0.37, 0.38, 0.33 | 0.24 to 0.37, 0.41 to 0.55 |
| `huge-day`, first 15 s | 42 to 55 ms | 753 ms | 0.81, 1.17, 1.59 | 1.14, 1.21, 0.99 | 0.51 to 0.58, 0.68 to 0.73 |

At 100,000 nodes the runs differ too much to show an effect of 0.1 either way.

## What went wrong

- The first server (d691188) rebuilt every hostlist for each copy: 90 ms and 52 MB at 100,000 nodes, twice a second, with a collection every 0.9 s.
  On a quiet machine that passed. In four runs on an overloaded one, calls failed, `status` took up to 4.4 s, and `misplaced_pct` was 1.9, 2.4, 10.5
  and 35.8; the last failed its audit, and the first two also had [the flood of handshakes](api-client.md). The one whose logs were kept lost its leader twice, and then drowned in 340,000 datagrams a second. Reusing hostlists
  (efc246f) cut a copy to 30 ms and 16 MB, and copies are now 1 s apart at that size. None of the three runs since had a failed call, but the machine was
  also less busy, so that does not prove the cause.
- A new leader showed a draw of zero until managers reported. It now waits up to 400 ms for them, and an enclave between managers keeps its last totals for one lease.
- `why`, asked just after "enforced", explained the second before the change. It now waits for newer readings.
- `node list` took 1.8 s for 100,000 nodes, most of it a system call for each cell of the table, and 0.3 s with `--state`, which the client applied. With a
  buffer, and the filter at the root, they take 0.6 s and 0.03 s.
- The first preview added the modelled change to the measured draw, and put jobs that were in mid-swing under their floors. Both sides now come from
  the model. On a steady cluster it foretold a job's draw within 3%.
- The first restore test passed even with the restore's caution removed, because every node answered and gave its watts up at once. It now stops the agents that hold the old leases,
  and without that caution sees 561 kW under a cap of 440 kW.

## Listing 100,000 nodes again

With hardware, circuits and versions in each row, `node list` had grown to 1.0 to 1.6 s, over three runs of four calls each on 32 idle cores. Printing alone took 720 ms of CPU, mostly in putting the same few values into words.
The command now does that once for each value, and passes plain text through unchanged, which leaves 160 ms. With that and a quicker gzip at the root, the list takes 0.8 to 1.2 s. The two were not timed apart on a cluster.

The aim was 0.5 s. A list of one node takes 0.12 to 0.16 s. The rest is JSON, which is encoded, compressed, sent and decoded one step after another; streaming the steps was not tried. An answer in columns [came later](large-days.md#listing-nodes).

An import of 2,500 circuits took 1.6 to 1.8 s until it was enforced, before and after. Its dry run takes 0.3 s of that. No enclave was left unserved.
