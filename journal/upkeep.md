# Leases that outlast a shortage of CPU

**Problem.** With 250,000 nodes on one machine of 32 cores, tens of thousands of nodes fell to their floors, and sometimes a million. A manager renewed its own
lease, enforced a lowering and advanced a takeover only inside the pass that shares watts. It had five ways to slow down, each with its own signal.

## The design

| Option | Why not, or why |
|---|---|
| Share watts on a second goroutine | The kernel and the sharing read the same members, so each pass would need a copy. A manager that is short of CPU has no second core either |
| Give each turn a budget of time | The state machine reads no clock within a step, and seeds would no longer replay |
| **Upkeep in every turn, and passes up to a budget of work** (fb18cda7) | `KeepUp` can stand in for `Step` for ever. Seeds do that, and garble the targets too |

Upkeep waits 15 ms for a pass before it renews a node that had news, and 60 ms before it scales the last targets under a lower offer. With no wait,
a busy manager would write every node twice. A claim counts as stuck until a pass has seen it, or the root would take a starved successor's enclave to want nothing.

One `pacer` now turns any lasting wait into the pace, and everything else follows from the pace. The backlog of grants stays, as the order of sending.

**A wrong guess.** I gave a queue on the way to the nodes the same gain as the manager's own lateness, and the narrow link's test passed. It had one seed.
On eight seeds, two lost about a thousand leases. With the queue counted eight times, all eight misplace 7.9 to 9.6% and lose none.

## What the large runs showed

That design alone did not do it. Each row is one run on 32 cores, and adds to the rows above. The seeds and the hosts differ.

| Change | `giant-peak`: floor drops; `misplaced_pct` | `giant-day` |
|---|---|---|
| Upkeep and the one pace | the nodes had not all joined after 165 s. Under f1db4f7, 175,000 had after 55 s, and the count was falling | |
| Alarms only when something is due; a root drops repeated announcements; a pace of at most 500 ms; fewer forecasts under it | 1,833,459; 14.4. They joined in 32 s | 37,498; 4.1 |
| Roots raise their priority (7e58b94e) | 6,974; 5.7 | 30,301; 4.5 |
| No surveys or moves among strained managers; passes further apart; [the roots' own changes](root-loop.md) | **0**; 3.0 | **0**; 2.2 |

- **Alarms.** Any silent or unserved node was looked at every 25 ms. That was mandatory work which grew with the overload, and 38% of the managers' time while nodes joined.
- **Announcements.** The leader checked 1,024 in each long turn, from a queue that was mostly repeats.
- **Priority.** The leader needs about 1.2 cores at that size. Among 564 other busy processes it got 0.4, and every drop followed a late confirmation. Making the lab's agents nicer would have
  changed only the test, so the root does it itself. It needs the privilege. The last row was not run without that.
- **Moves.** With every manager short of CPU, whichever lagged at the moment lost an enclave, about 250 times a run. A takeover is seven hops, and at 300 ms each it outlasts a lease.

## Each change by itself

20,000 nodes, held to a few cores of a busy machine, one run each. Near collapse such runs differ widely, so only large differences count.

| On three cores, with the leader and a manager killed | Floor drops | `misplaced_pct` |
|---|---|---|
| f1db4f7 | 0 | 4.0 |
| Upkeep, with a pace of up to 1 s | 48 | 4.0 |
| A pace of at most 500 ms | 5,605 | 4.9 |
| And forecasts count as work, and stand through small changes under a pace | 0 | 3.3 |

| On two cores, with no fault | | |
|---|---|---|
| f1db4f7 | 43,899 | 32.8 |
| All the above, and no moves among strained managers | 45,575 | 38.4 |
| And no surveys of them. Pings had been a quarter of their time, and half of the datagrams | 55,436 | 33.3 |
| And fewer passes the longer messages stay unread | 9,529 | 8.0 |
| And at most one round of passes in a pace, while they do | 28,956 | 25.1 |
| That, and repeated requests answered once | 0 | 8.8 |
| That, and passes a quarter of the pace apart, not a fifteenth | 0 | 8.3 |

The last two are both kept. The gap between passes grows with the square of the pace, because [a short pace gains from close passes](backlog.md#what-a-pace-holds-back).

**Agents** read their grants before they ask again. They do not skip samples under a pace, though those are half of their work, because bills and "enforced" rest on every one.
