# The lab: faults below the protocol

**Problem.** A fault's `from_us` must be a moment at which it binds every process, a stopped one too, and a run without faults must
cost what production costs. Wake-ups are what 1,000 processes pay for, so nothing may poll. Figures are from a 32-core machine
that was running other work.

## One mapped word

| Way to cut a link | Verdict |
|---|---|
| Firewall rules or network namespaces | Not built: they need privileges, and cannot bend a clock |
| A proxy on the path | Not built: an extra hop in every score |
| A control socket to each child | Not built: a stopped child cannot confirm, so `from_us` has no meaning |
| A counter in a mapped file; rules are re-read when it moves (chosen) | 2.1 ns a datagram with no fault, 40 ns under a cut (`BenchmarkFilter`) |

The child's clock, read through the same layer, was 0.8% of the managers' CPU at 100,000 nodes.

A device writes `until_us` in true time, so it must know how its clock will run for the next 3 s. Rewriting rows when a drift
starts fails for a paused agent. Nodes are only ever named by hostlists, so their whole drift is published with time zero, which
is put off by up to 3 s for that.

## Ports

A restarted process must keep its address, and no other lab may take it meanwhile. The lab holds its ports on 127.0.0.1 and uses them
from 127.0.0.2 on. The first idea was one port with an address for each node. With 9,600 sockets:

| Ports | Binding all | Send to a live socket | Send to a dead one |
|---|---|---|---|
| 1 | 239 ms | 3.8 µs | 127 µs |
| 128 (chosen) | 87 ms | 4.4 µs | 7.6 µs |

With one port, a call to a killed node would cost a manager over 30 times what any other datagram does.

## Nodes are idle until time zero

Playing each node's first demand while the cluster assembles would start the run warm, but shows the system the scenario's future.
On `small-day` in 20 agent processes, `misplaced_pct` was 0.45 and 0.45 warm, and 0.45 and 0.49 idle. Idle was kept.

## Timing

A cue on a Go timer was late by 0.65 ms at the median. With the last 2 ms in `nanosleep` it was 0.10 ms; the 99th percentiles, 1.1
and 2.2 ms of 200 tries, are the machine's load. Asking who leads when an event fires would delay it whenever no root answers, so
the lab asks during the 200 ms before.

The 342 jobs of time zero on `big-job-ends` were first announced by 342 concurrent calls (5b5a71e), and saved after 87, 110 and 112 ms
at the median in three runs. As one reconciled list they took 19, 15 and 31 ms. Over the first 3 s, `misplaced_pct` went from 0.51,
0.54 and 0.45 to 0.34, 0.28 and 0.47.

A request that is open at the end moves `end_us`. Recording an answer after `end_us` would show an auditor a saved change that the
ledger lacks, and cutting it off would fail an `expect` for no fault of the cluster.

## Wrong guesses

- **"The record costs the root nothing."** At 100,000 nodes, `encoding/json` on a map of 200 enclaves was 13.6% of the roots' CPU,
  before each send. A line took 86 µs, and takes 3.0 µs appended by hand (`BenchmarkLedgerLine`; the slow one is in 5b5a71e).
- **"Mapped devices on a disk will stall agents."** No sign of it: 0.44 and 0.48 on disk against 0.45 and 0.49 in `/dev/shm`, at the
  same CPU. They stay in memory only so that keys touch no disk, and a disk that is slowed on purpose spares the hardware.
- **"The lab can know its own requests by their ids."** Changes that people make during a run must enter the record, or the auditor
  takes them for changes that nobody asked for. The API server rewrites ids, so every cap was recorded twice, and an audit failed
  with "applied before it was sent". They are now known by their reason (8671343).
- **"Only settings can be torn by SIGKILL."** A ledger line of 200 enclaves spans pages more often than a row does. This was found by
  reading, not in a run. Every appended file is now trimmed when it is reopened and at the end.
- **"A replaced request is done."** The roots say "replaced" as soon as the next change is saved, and the lab wrote that time as
  `done_us`. On slow devices 18 of 60 drawn schedules then failed their audit, by up to 750 kW, while the simulator, which left such
  requests undone, passed 300. A replaced cap is now done when its successor is, and a replaced floor or move never. The same 60
  then passed (97224f2), and so did 60 fresh ones (7cdc5fd).
- **"Cores decide how many runs fit on a machine."** Process ids ran out first: an agent has about six threads, and three runs of 960
  agents beside 18 small ones passed a `kernel.pid_max` of 32,768. The lab now refuses a run for which too few ids are left.

## Details beyond the manual

How the lab plays a scenario's events:

| subject | rule |
|---|---|
| requests, job notices | go through the API like any client's. No `cut` or `degrade` touches that client, so it can reach a leader that has been cut off. A notice is retried until it is through |
| `for` | counts from when the fault is fully in effect |
| `cut`, `degrade` | act on each lease message and Raft message, below authentication, so they can hit some of the nodes that share a datagram |
| overlapping `kill` and `pause` | a process runs when none is left; one that is due to restart during a pause starts after it |
| overlapping `drift` | a stop wins, and otherwise the one that began last |
| `root:leader`, `manager:ENCLAVE` | the API's last answer; the lab asks every 20 ms in the 200 ms before the event. An enclave that was never seen is skipped, with a message |
| `root:follower` | the lowest-numbered follower under the fewest faults; named twice, it is two followers |
| the end | waits for each open request's outcome, and then for up to 1 s and the slowest `write` and `settle` to see it enforced. `end_us` is then later than `duration` |

The cluster gets the scenario's feed, circuits, device and types, which it names `type1`, `type2` and so on. Time zero comes 300 ms and the slowest `write` after every root, manager and node has joined, and up to 3 s later if a node's clock is to drift early on. Nodes are idle until then. Jobs that start at 0s are announced at time zero in one list, and every other start and end by itself as it happens.
