# Who meets a lowering if the roots die before they know of a hang?

## The problem

Seed 400771001607 passed a lower cap by 95 W at its 5 s. A node that keeps its setting hung, the cap was lowered, and the roots lost their quorum 2.1 s later. They still counted on the hung node's cut,
so the other enclave's manager went on granting 243 W where 148 W were left.

The first guess, written down twice, was that no system could do better, and that the checker should excuse it. That was wrong. The promise asks only that the silent nodes' settings and the others' floors fit,
and they did. The node that had to be cut heard its manager all along. That manager lacked one fact: that the lowering was not yet met.

Nor did it need `keep`. With `reclaim_after` alone, which every real node has, a lease that is confirmed 2 s into a lowering lasts until 6.3 s. The directed case is 297 W over with either setting.

## The options

| Option | Verdict |
|---|---|
| Excuse any loss of the roots during a lowering | Lost: it weakens a promise that can be kept |
| Find stuck watts sooner | Not built. It narrows the window, but no hang can be known before a cut is late |
| Cut every node to its floor at each lowering, and raise it as the others answer | Not built: each lowering would be the step that holds exist to avoid |
| Give kept settings a deadline during a lowering | Not built. The leases end too late, as above |
| A manager that loses the roots cuts its *share* of the excess | Not built: it counts on the other managers, and the one with the hung node cannot |
| **Each offer carries the whole excess, and a manager that loses the roots gives all of it up** | Chosen |

The *excess* is what the root holds beyond a limit, if any node under that has a hold. If one enclave gives that much up, the limit is met whatever the others do. If none can, all that answer are at their floors.
`lease.Doubt` has the rule, for a manager under the cap and each circuit, and for a hall under its site.

| The excess has lasted 1.5 s | The child |
|---|---|
| and the parent is heard | raises no device |
| and the parent has been silent for 0.7 s | also lowers its offer to what it holds less the excess |

The 1.5 s count from the last confirmed renewal that showed no excess, so they need no common clock. A first draft had 3 s. A grant made just before then would outlast the 5 s if the manager died too.

A hall's loan falls all the time, and the site holds those watts until the hall returns them. So a lower loan is no excess. The hall passes on its site's, and has its own over the base once it is alone.

## What else it closed

| Case | Before | Test |
|---|---|---|
| The cap is met only because one enclave fell while control was lost. The roots return, and its manager raises it, within its offer, before another's kept settings are cut | 896 W over | `TestNoFallenNodeRisesWhileAnotherEnclaveKeepsItsOldSettings` |
| A site's and its halls' roots die during a lowering, beside two hung nodes | 1,194 W over | `TestSiteLoweringIsMetThoughRootsAreLostBeforeAHangIsKnown` |

The first had been found by reading, and three scripts failed to show it: the sharing cut the fallen enclave first. It needs a manager that makes no passes, and another that hears no offer.

The cuts around stuck watts had been written twice, and the copy for a hall's loan lacked two later fixes. There is one now. A leader that is behind its log also hears of newly stuck watts.

## A second fault

Seeds seldom draw a hang, a lowering and a loss together. So 1,200 scripts did just that, on all three devices and with either hold. Within 4.5 s each also lost, with even chances, the roots, a manager and a second node.
Four passed the cap, all with no sharing. The manager's kernel took watts for stuck only when their lease ended, after 2.8 s, which left no time for the second fault.
It now does so 1 s and the device's delays after the lease's last renewal, and none of the 1,200 fails. On `bmc` those delays leave the wait as it was.

## What it costs

Clusters with no holds send one byte more in each offer and part. With holds, on 256 nodes with three jobs, one run each:

| The cap falls by 2 kW a second, in steps | Misplaced before | After |
|---|---|---|
| `inband`, every second | 0.70% | 0.71% |
| `inband`, every 10 s | 0.62% | 0.62% |
| `bmc`, every second | 5.16% | 5.37% |
| `bmc`, every 10 s | 4.98% | 4.97% |

The larger cost is rare. If all roots are lost in the moments before a lowering's cuts are acknowledged, every enclave gives up the whole excess, though no node may have hung.
After a large lowering that means their floors, also under `keep`, until the roots are back. The cap comes first.

## What is left

- A manager that never hears of the lowering cannot act on it. Its nodes that keep are then silent ones.
- A node that hangs just as it is cut for another, late in the 5 s, is known too late. No seed has shown that.
- An election during a lowering can send one enclave with holds to its floors for a moment: the new leader takes all that unheard enclaves hold for stuck. It did so before, too.
