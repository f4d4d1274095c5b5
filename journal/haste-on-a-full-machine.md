# Do managers that hurry cost a full machine its leases?

**Problem.** With no fault, `giant-day` [lost 9,704 and 24,349 leases](figures-0.7.md#250000-nodes-on-one-machine) on 32 cores, where 0.6.0 lost none (`full-machine`).

**Answer.** It is not known, and nothing was changed. Small runs blamed the managers' [haste](quick-takeovers.md). But with less of it, both larger runs lost far more leases. The unchanged build lost none in one more run at full size.

**Managers do no more work for a node.** With 16,000 nodes on two cores, their profiles had 29.4 s, against 29.2 s under 0.6.0. That is one pair.

## Small runs

Each figure is one run's `floor_drops`, with 31,500 nodes and eight managers on two cores of a busy host. That is twice the nodes a core of `giant-day`: with 8,000 and 10,500, no lease was lost.
The days have the shapes of `giant-day` and `giant-peak`, on seed 531712. Runs of one build differ by thousands.

| A manager hurries | No fault | Peak |
|---|---|---|
| 0.6.0: never | 0; 1,746 | 69; 22,017; 77 |
| **Unchanged:** in a takeover, after reports have been unread for 150 ms, or while many renewals are late | 13,229; 5,115; 4,878 | 15 |
| So, but agents never do | 25,195 | |
| Never, and nor do agents | 189 | |
| Only in a takeover | 219 | 28,432 |
| As unchanged, but only for a lease's length after a takeover, an alert or a leader's silence | 1,627 | 13,076 |
| In a takeover, or after 150 ms unread | 1,223 | |
| **Less haste:** in a takeover, or after 500 ms unread | 3,441; 650 | 0; 437 |
| That, or for late renewals while its own turns take 300 ms | 0; 5,112; 11,527; 513 | 83; 0 |

In the first unchanged run, each manager hurried for 6 to 12 s, and nodes fell because their agents did not answer, with no takeover. Renewals are also late when it is the agents that lack CPU, and a manager that hurries then takes more of it from them.

## Larger runs

These have no fault, and the same seed. Each is one run. Others used the rest of the machine.

| | Unchanged | Less haste |
|---|---|---|
| 100,000 nodes and 26 managers on 6 cores: `floor_drops` | 492 | **123,460** |
| `misplaced_pct` | 5.27 | 11.10 |
| `giant-day` on 26 cores: `floor_drops` | 0 | **13,000** |
| `misplaced_pct` | 3.07 | 3.95 |
| Breaks of `reuse` | 2 | 11 |
| Waited for the host, core-seconds | 49 | 127 |

With less haste, most nodes fell because no manager answered, amid takeovers that no fault had caused. In the unchanged `giant-day`, the roots' history told of 3,500 falls that the devices' record does not have.
0.6.0 was not run at these sizes on this host. The lesser haste and its tests are in the commit "Try having a manager hurry only for its own delay".

## Wrong guesses

- **Haste is needed only around a failure.** At the peak, managers fall behind long after one.
- **A small machine that is overloaded stands for a large one.** The same change won on two cores, and lost on six and on 26.

**Not tried:** switching off the breaths, the pings of strained managers, or the new takeovers.
