# The event loop

**Problem.** An agent for one node may use 0.3% of a core, though it wakes 20 times a second, and a manager core should serve
15,000 nodes. Every 10 ms between a sensor and a write costs energy too. All figures are from one 32-core VM (Linux 7.3, Go 1.26)
that had other work running.

## net.UDPConn, or one epoll set

Both were built behind one interface, with real sealing and `GOMAXPROCS=1`; the plain one and the harness are in commit 7a47b80
(`internal/datagram/measure`). The plain loop has a goroutine for each socket and a read deadline as its timer. The other puts
sockets, a timerfd and an eventfd in one epoll set, parks on that in Go's poller, and otherwise makes only raw, non-blocking
calls (`recvmmsg`, `sendmmsg`). Two alternating runs of 8 s each, against a manager that only echoes:

| | plain | epoll |
|---|---|---|
| Agent of 1 node, 4 exchanges a second (median of 64), % of a core | 0.65, 0.44 | 0.15, 0.11 |
| Agent of 10 nodes | 0.66, 0.66 | 0.26, 0.23 |
| Agent of 500 nodes, 10 exchanges a node a second | 9.0, 9.0 | 5.8, 5.8 |
| The 50 ms timer is late by (1 node) | 617, 594 µs | 81, 56 µs |
| Manager at 2,550 exchanges a second, % of a core | 11.2, 11.7 | 8.0, 6.3 |
| Saturated manager, exchanges a second | 92,000, 91,000 | 135,000, 115,000 |

The plain loop misses the agent's target, so the epoll set stays, at the price of `unsafe` and of Linux only. Neither reaches
150,000 exchanges a second. In a real manager under load, about 70% of the time was the kernel's `udp_sendmsg`, which on loopback
also delivers the datagram and wakes the receiver. Only fewer datagrams help there. The real agent of one node takes 0.12 to 0.15%.

## A fixed budget for reading was wrong

To keep timers running under a flood, a turn first read at most 512 datagrams. With 15,000 swinging nodes on one real manager,
that collapsed: answers lay unread, so the manager spent 46% of its time calling the nodes that had sent them, and read less still.

| Reading for each turn | Received a second | Sent | Nodes answering |
|---|---|---|---|
| 512 datagrams | 21,000 to 23,000 | 151,000 to 165,000 | 6,500 to 10,800 |
| 4 times as long as the last step took, within 2 to 100 ms (ab60b90) | 85,000 | 136,000 | 15,000 |

## Letting datagrams gather did not pay

The guess was that wake-ups dominate a manager as they do an agent. Commit dc3a31b sleeps, deaf to the socket, once datagrams come
often. One run each of the first 15 s of `halcyon-day`, on a busy machine:

| Sleep | `misplaced_pct` | Cores, 20 managers |
|---|---|---|
| none | 0.30 | 1.84 |
| 1 ms | 0.35 | 1.87 |
| 3 ms | 0.38 | 1.57 |

It seemed to cost energy and save little, so it was taken out. Better measured, [a gap of 2 ms between turns](managers-cores.md) saves a quarter, and managers now keep one.

## Small socket buffers

These runs were privileged, which hid that an ordinary user on a stock kernel gets 208 KiB, not 8 MiB. Forcing that size changed
little with 20 managers (0.31). With one manager for all 9,600 nodes it did, in two sittings:

| Receive buffer | `misplaced_pct` | `floor_drops` |
|---|---|---|
| 8 MiB | 0.59, 0.81 | 0, 0 |
| 208 KiB | 5.0, 6.8 | 1,279, 4,702 |
| 39 sockets of 208 KiB on one port (c3d149b; measured later) | 0.82 | 0 |

The second small run failed its audit. Two more, made to see why, scored 9.7 and 8.0 and broke `reuse` alone; the cap held.

So the loop now adds `SO_REUSEPORT` sockets when it gets less than it asked for, where it used only to warn. The first socket
is bound without that option, so a second process still cannot take the port. One sender's burst still meets one small buffer.

## Memory: a miss

The aim is 12 MB for an agent. It has 18.7 MB resident with `GOMAXPROCS=1` in its environment and 20.5 MB without, of which 4.2 and
5.8 MB are its own. The other 14.5 MB are clean pages of the one binary, shared with every other process. Returning start-up garbage
saved 0.7 MB. Unmapping the binary's pages would lower the figure and free nothing, so that was not done.

## Checked against Linux's manual pages (6.03)

| Assumption | Finding |
|---|---|
| `SO_RCVBUF` gives what is asked | No: `socket(7)` says it is capped, and reads back doubled. Both sizes are read back and halved |
| A long datagram is noticed | `udp(7)`: it is cut to the buffer. Buffers are one byte over the limit |
| One bad address spoils a batch | `sendmmsg(2)` stops there, and reports an error only for the first. The loop skips that one and goes on; tested |
| A dead peer cannot fail a later send | `udp(7)` says that it can, even unconnected. It did not here, and a test watches for that |
| An epoll set can be polled | `epoll(7)` says so |
