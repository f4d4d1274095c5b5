# Nodes that may not fall

## The problem

Every wait in the protocol took a deadline for proof that a node had fallen to its floor. That had two costs.

- No real device falls while its machine hangs. The cluster would give a hung node's watts away 3 to 5 s later.
- Losing all roots or all managers drops the whole machine to its floors. On 9,600 nodes under 24 MW that is a step of 12.5 MW, down and then up again.

Both need the same thing: a parent must be able to count on a node *not* having fallen.

## The options

| Option | Verdict |
|---|---|
| Longer leases | Not built. A lowering waits a lease out whenever one node is silent, so the 5 s promise would go for all nodes, and no length covers a hang |
| A watchdog resets a hung node before its deadline | Built in commit 0b43656, and dropped: [it kills jobs](guard.md) |
| Write each node's grant to the log, so that a successor knows it | Not built. The log has one line for each enclave, and this would make it one for each of thousands of changes a second |
| Reserve a silent node's maximum, as for a device that ignores its grants | Not built. When all managers die, every node is silent, so the maxima would pass the cap, and the first nodes to be heard again would be cut to their floors |
| **One number for each node, its hold, that lengthens the wait in both kernels** | Chosen |

A manager knows what it granted a silent node, and holds just that. Its successor does not, and keeps the enclave's unclaimed reserve, up to the silent nodes' ranges. So a takeover strands no more than the enclave held.
Moves, removals, ended keys and handovers already waited for the manager to release the node, and needed no rule of their own. `keep` is the longest hold, with grants that have no deadline.

## What one number did not cover

| Case | Rule |
|---|---|
| An agent wakes, or outlives its hung guard, and reports that its lease has run out | It reports what it holds both with and without its deadlines. Under a hold the manager believes only the second |
| A node reboots, so the machine that held the watts never answers | The hold ends when the next machine answers a call at its address. An announcement is not enough, since it may be a late one from before the reboot |
| An enclave has no manager, and only some of its nodes have holds | Its line shrinks to what those can have, but only once the log has taken it from its last manager |
| A setting is kept through a restore, or a wrong `node off` | It is in no ledger, so it is reserved as a floor |
| A manager of the last release would free the watts | It is sent nothing for such an enclave, and is not believed |

## What the seeds found

The first 16 seeds with holds passed, and so did every script. Of the first 17,300, 48 failed.

| Seeds, after 400,000,000,000 | Cause | Change |
|---|---|---|
| 384, 2514 | A copy's agent comes back from a mere restart under another ID, which passed for a reboot and ended the hold. The cap held, since a kept setting is reserved as a floor, and the checker did not know that. But a lease with a deadline was covered by nothing if the machine then hung | The next machine must report that it holds nothing. The checker counts a copy's kept setting against its reserve |
| 1998 | A copy that has the lease restarts at another port. The machine on record never answers again, so no machine of that name gets a lease | None: only an operator can know that it is gone. The simulated operator now says `node off` there too |
| 3152, 6577 | The checker missed an announcement that was sent before a restore, and a stray whose kept setting is its floor | Both were faults of the checker |
| 2158 | Replicas differed in the order of jobs that share a node. Holds played no part | |

Of 20,000 later seeds, 8,000 of them with guards, 20 failed. Sixteen missed `reuse`, and two met a fault of the simulator. In one [a kept setting crossed into another enclave](bugs/machines/kept-setting-crosses-enclaves.md), and in one [the checker did not look again](bugs/machines/checker-misses-a-boot.md) after a boot.

Removing each rule showed two that no test noticed: the claim of a node whose guard alone has hung, and giving an old manager an enclave with holds. Each has a script now.

## At full size

`SIZE=9600 faults/run BINARY keep-through-lost-control` runs 9,600 nodes in 150 processes, with ten managers, under 21.12 MW. Every node wants more than its share, and its demand is steady. The figure is the sum of all settings' changes, read from the devices, in one run on a busy machine.

| Down for a minute, and then back | The settings moved by at most |
|---|---|
| All roots | 8.2 kW, or 0.04% of the cap |
| Then all managers | 45.8 kW, or 0.22% |

The script passed while the history said that all nodes had fallen to their floors, which would have paged the operators. The leader took silence for a fall. It now leaves out the nodes that keep.

## What it costs

A node that is replaced or renumbered without `node off` stays at its floor, with its old watts held, until an operator says `node off` and `node on`. Without a hold that needs no operator.
