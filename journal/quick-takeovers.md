# Why does a takeover on busy cores take most of a lease?

**Problem.** `campus-peak` lost 1,019 to 21,069 leases in three runs of eaa75b69 on 32 cores. Nearly all such falls [follow a takeover](large-days.md#why-leases-still-fall-on-a-full-machine).

**Answer.** A dead manager was found late, the idlest one got all its enclaves, and the processes that leases waited for had no more CPU than any other. On starved cores each takeover and survey then caused the next.

## Where the time went

A trial build logged each step. The *small campus* has the same day, two halls, 12 managers and three more kills of managers. With 32,000 nodes on four cores, a manager has about as much CPU for each node as at full size.
Times are ms after the manager's death, when the leader dies too. Pairs are the middle and the last of its seven or eight enclaves. Each column is one run.

| | Small campus, before | With knocks and spreading | `campus-peak`, with a manager's haste too |
|---|---|---|---|
| A root leads | 130 | 60 | 230 |
| It chooses successors | 800 | 180 | 440 |
| That is committed | 820 | 190 | 470 |
| They have their rosters | 1,060; 1,520 | 210; 465 | 590; 600 |
| They have called | 1,220; 1,580 | 240; 680 | 600; 610 |
| All nodes have claimed | 1,660; 1,660 | 350; 870 | 630; 760 |
| The first is granted | 1,690; 1,710 | 380; 990 | 880; 1,190 |
| All are renewed | 1,710; 2,060 | 410; 1,100 | 940; 1,290 |
| The least left on any lease of the run | 164 | 819 | 434 |

**The floor** is about 0.2 s, by estimate: an election of 60 ms, 100 ms for the new leader to hear most managers, a commit, and about 20 ms of a successor's CPU for 500 nodes.
The rest is waiting for a core. The steps need four turns of the successor, two of the agent, and a round of the hall's and the site's roots.

With 40,000 nodes on those cores, the campus collapsed. A new leader gave the 18 enclaves of a dead and a late manager to two others, 14 of them to one. That one fell silent over its rosters, and a second later 34 enclaves were moving.
A manager's reading took up to 1.3 s with no heartbeat, and up to 2,300 pings of surveys waited in it.

## The changes

| Change | Why |
|---|---|
| The leader **knocks** at a manager's port after 80 ms of silence, and takes a refusal for its end | Silence takes 675 to 900 ms to judge on busy cores. A firewall's refusals show when a manager outlives one, and then none counts |
| On busy cores, enclaves are **spread and rationed**, and surveys too | A late manager is back before it has lost them all. The first form had [a bug](bugs/leases/dark-enclaves-use-up-the-takeovers.md) |
| A deposed manager **renews until** its successor hears a node | The leader only holds its `Revoke` back |
| A manager **breathes**: it sends heartbeats, summaries and grants within a long read | Only one that makes no progress falls silent |
| **Haste**: a manager takes a root's priority while leases wait for it, and an agent takes a manager's while its turns are late | [More priority for good](campus-overload.md) had starved the agents. This lasts for moments |
| Managers are judged [by process](bugs/leases/starved-manager-with-loops-keeps-its-work.md). On busy cores a late one is not called deaf, and a loop gets 1.2 s while its siblings are heard | Not measured alone |

**No safety rule changed.** A knock and a ration only decide when the leader assigns, and a wrong assignment is safe. A `Revoke` that is held back is one that was lost: the old manager gets no confirmation, and the successor reserves all that it may grant.

Each row below leaves one change out. They are single runs of 32,000 nodes on three cores of a busy machine, which is a third more load than at full size. Differences of under a few thousand leases are noise.

| | `floor_drops` | Renewals with under 1 s left | `misplaced_pct` |
|---|---|---|---|
| All | 143 | 8,058 | 7.4 |
| No knocks | 9 | 5,249 | 6.7 |
| No spreading or ration | 0 | 5,439 | 7.1 |
| `Revoke` at once | 1,499 | 20,505 | 7.8 |
| No breaths | 7,667 | 78,944 | 8.8 |
| No haste for agents | 2,272 | 34,065 | 8.9 |
| **No haste for managers** | 75,579 | 219,556 | 18.8 |

So haste and breaths carry the gain. Knocks and spreading show in the time line, and not in these counts. Haste needs the right to lower a niceness, which the packaged units give.

## What lost

The first four are in the commit "Try four more ways to keep leases on busy cores". The counts are `floor_drops` with 40,000 nodes on four cores, before haste, when the product had 1,947, 29,905 and 41,925.

| Option | Result |
|---|---|
| Each turn serves half as many waiting reports as the last set aside | 1,140, and 45,495 while profiled. With haste, 492 against 30 |
| That, and a late manager drops the leader's questions about bills | 12,155 |
| A second loop from 2,500 nodes, also if they must settle | 3,050 and 7,218. It takes the CPU from the agents, whose enclaves then fall whole |
| A starved cluster does not even its load | With all changes, 149 against 143 |
| Telling a deaf manager from a slow link by its other enclaves | Not built. In the simulator a slow, lossy or narrow link before 256 nodes moved no enclave in 16 runs. With a manager behind it too, only three enclaves moved, once each. The [case on separate machines](large-days.md#the-948-leases) was not reproduced |

I had expected the wait for a silent manager to matter most. It is the longest step, but leases fell in thousands only where a manager could not keep up with its own nodes.

## Where it stands

`campus-peak` on 32 cores, on seeds 38101 to 38103, in turn. These runs were not audited: falls were counted from the devices' rows, which has differed from `floor_drops` by a few percent, and once by half.

| | Leases lost | The least left on any, ms | Waited for the host, core-seconds |
|---|---|---|---|
| With no haste for agents | **1,313**, 0, 0 | 0, 434, 245 | 176, 22, 5 |
| With a trial form of that, and the first option that lost | 0, 0, 0 | 498, 249, 664 | 88, 4, 4 |

**What stands in the way.** The margin is 0.25 to 0.65 s, since an agent of 500 nodes still waits up to 1.6 s for a turn. It can hurry only once it has run. A host that takes cores away will still cost leases, so `full-machine` stays open.
A machine that is lost refuses no knock, and was not tried at full size.

**A manager that is cut from its nodes on busy cores** kept them for good, as a test by a model found. It now loses an enclave once all its nodes are silent. That is too late for their leases: they fell for 0.6 s, where they had for the whole cut.

**A death on slow storage** still costs leases (`death-on-slow-storage-drops-nodes`). On paper, the leader could give a successor the newest committed revision as a fence, with no entry, and let it only renew.
But a next leader may lack the assignment, and confirm the old manager. That one would free the watts of nodes that the successor renews, and those nodes would refuse it for good. Both need new rules in the lease kernels, and it was not built.
