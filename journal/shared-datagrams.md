# Sharing datagrams

**Problem.** Managers took 3.86 cores on `halcyon-day`, and one manager could not carry it. Each node had a socket, so each report and grant
was a datagram, though ten or 500 nodes shared a process. Figures are from a 32-core VM with other work on it, one run each.

## What a message costs

`perf` on one manager of 9,600 nodes, after the change:

| Part | Of its time | Each |
|---|---|---|
| Waking the agent, inside `sendmmsg` | 31% | about 12 µs a datagram |
| The rest of `sendmmsg` | 15% | about 5 µs a datagram |
| Sealing and opening, with finding the key | 14 to 20% | about 1.2 µs a message |
| `recvmmsg` | 2% | |

On loopback the sender pays for the receiver's wake-up, which in a VM is an interrupt through the host. So the number of datagrams sent is what counts,
and the encoding is not: decoding is under 3%.

## Options

| Option | For | Against |
|---|---|---|
| One key for each agent, and a list of nodes in each message | One tag a datagram | Keys would follow the grouping of nodes into processes, which operators change freely. The manager would need to know it |
| One header, and a tag for each message | 13 bytes less in about 90 | A message could not be delayed or dropped alone, which the lab's faults on single nodes need |
| **Whole sealed messages, one after another** | The state machines know nothing of it, and it packs every kind, to and from roots too. No security argument changes | 33 bytes for each message |

Only the last was built. The length went into the counter's top two bytes, which were always 0, so a datagram of version 1 still reads as one message and its
sender can be named. Nothing waits to fill a datagram: what one turn has for one address goes together.

The first 20 s of `halcyon-day`:

| | Managers' cores | Agents' cores | Datagrams a node a second | `misplaced_pct` |
|---|---|---|---|---|
| a socket for each node (4703c60) | 1.93 | 3.64 | | 0.25 |
| shared datagrams (51b22f6) | 1.53 | 3.10 | 8.1 | 0.25 |
| and [passes](incremental-passes.md) that move neighbours together | 1.22 | 2.30 | 3.1 | 0.23 |

Sharing alone did less than we expected, because the steps were dealt out so that neighbours never changed together. With 500 nodes in a process
it gave 1.1 datagrams a node a second.

## Not done

| Idea | Why not |
|---|---|
| Integer ids in place of names | The three look-ups by name are 5% of a manager, and an id would need its own agreement between root, manager and agent |
| UDP segmentation offload | It joins datagrams for one address. Ten nodes never fill two, and with 500 the system calls are 14% of a manager. It [came later](least-work.md) |
| Renewing an agent's nodes at the same instants | Only 14% of the datagrams to agents hold nothing but renewals |

## The simulator

Safety cannot depend on sharing: losing, delaying or repeating a datagram does that to each of its messages, and the seeds already do so to any of them.
Scores do depend on it. With a datagram's cost on every message, the simulator gave the first 20 s of `lone-manager` 0.67, against 0.48 on real
processes. Charging by the datagram, it gave 0.40.
