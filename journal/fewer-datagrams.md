# Fewer datagrams for a lone node

**Problem.** A node with an agent to itself shares nothing. On `small-day` it exchanged 22.8 datagrams a second, and the target is 12 at a
`misplaced_pct` of 0.45. Counted by cause in the simulator, for each node and second:

| Cause | Grants | Reports |
|---|---|---|
| A throttled node follows the level, by under 20 W | 8.4 | 4.0 |
| Other changes of a setting | 3.6 | 1.7 |
| A new want | | 1.8 |
| Renewals, and answers that change nothing | 1.9 | 1.3 |

The first row is [the steps](incremental-passes.md). This page is about the others. Each was scored in the simulator against the commit before it.

| Change | Datagrams saved | `misplaced_pct` | Kept |
|---|---|---|---|
| Renew every 500 ms, not 400 | 1.4 | the same | yes |
| every 550, or 600 ms | 1.5, 1.8 | the same | no: a 2 s cut on a fast clock leaves no time for a second try |
| Hold a grant for 8 ms while the rest of its raise is coming | 0.8 | the same | yes |
| for 3, or 20 ms | 0.6, 0.8 | the same | |
| An agent gives watts back with the report that it wants fewer | 0.5 | the same | yes |
| News asks for no answer | 0.3 | the same | yes |
| An acknowledgement also renews, if the grant is over 300 ms old | −0.1 | the same | no |

**Acknowledging small cuts with the next report** was ruled out by arithmetic. The cap binds nearly always, so somebody waits for every watt. A cut of 16 W
that waits 250 ms loses 4 J, where coarser steps save a datagram for about 0.4 J.

**Giving back** is safe because a report's word, "at most this until a newer grant", never depended on who lowered the setting. It saves the
acknowledgement only on a device that obeys at once. On a slow one the manager may also keep the watts there on purpose, so it is not done.

**News without an answer** can be lost, and then waits for the next renewal. So a node that has seen a gap in its grants' numbers goes back to asking for 10 s.
The first version took a third try of a renewal as the sign of loss. A slow manager gives that sign too, and would have been sent more for it.

## Later renewals and lost leases

A later renewal leaves fewer tries, so the last ones are closer together, and begin earlier by the device's `write`. `floor_drops` of 960 nodes in 36 s of
loss each way, in the simulator:

| | `ideal`, 30%, five seeds | `inband`, 30%, five seeds | `bmc`, 30% | `bmc`, 50% |
|---|---|---|---|---|
| 400 ms, last tries 100 ms apart | 11 | 28 | 42 | 971 |
| 500 ms, 50 ms apart for 250 ms | 5 | 51 | 9 | 437 |
| **500 ms, 40 ms apart for 290 ms** | 11 | 28 | | |

One later seed lost a lease on `bmc`. A raise that had been held up for 1.5 s took the device for 500 ms, and a cut behind it landed too late. An agent now
starts no raise that has less than two writes' time left. Another lost one in a takeover during a lowering, also on `bmc`. Slow devices
exchange few messages anyway, so they went back to 400 ms.

## A wrong guess that cost 6%

The pings that look for congestion were meant to follow a lost grant. They followed every cut that came 40 ms after the node's last grant, and so never stopped.
Counting messages by kind showed it.
