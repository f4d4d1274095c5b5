# Watching before enforcing

## The problem

No site lets a new controller cap its machine on the first day. It first wants to know how often the machine passes a limit and what a cap would cost, and then to enforce one rack.
The ledger takes it that every node obeys. A node that does not is overdrawn, and all others are cut for it, so a machine of such nodes would show nothing.

## Where the pretence is made

| Option | Verdict |
|---|---|
| Only record the draw, and work out the rest offline | Not built. The first enforcing day would be the controller's first day too |
| The agent clips its node's reading at its setting | Built in commit 0b43656. The agent sees only the sum of the parts, and took the margins that the guard asks for as withheld: 19.7% where arithmetic gives 14.5% |
| **The guard keeps each part's limit in memory, and splits each part's reading at it** | Chosen. It is about 50 lines. The sharing among parts, the agent, the manager and both kernels run unchanged, and carry one more figure |

In guests, a node that draws 2,970 W with a share of 2,150 W was said to lose 819 W, where arithmetic gives 820. Two packages that draw 780 W with the rest, under 625 W, were said to lose 155 W, which is exact.
Their jobs were billed for 2,969 W and 680 W, of a true 2,970 and 680. Those draws are steady. A mean hides peaks that are shorter than its window, and 0b43656 measured 17 to 28% too little on demand that swings as fast as the sensor.

## Who says that a node is watched

| Option | Verdict |
|---|---|
| Its agent alone | Not built. One guard that was started wrongly would turn an enforced cap into a watched one, and an agent with no guard would pass for one that enforces |
| The operator alone | Not built. A typing error would have a limit called enforced over nodes that nothing holds |
| **Both, and a limit is enforced only if they agree** | Chosen |

A node that is meant to obey and says that it only watches is recorded as overdrawn. That reuses all that exists for such devices: its range is set aside, the others are cut, and `status` names it.
The same report gives a real node its hold. A setting that must be remembered for safety would one day be forgotten.

## The cap while one rack enforces

Commit 0b43656 lifted a limit off the nodes that enforce while any other under it was watched, and sent the watched ones advice beside the leases. That took a second kind of share through both levels, in about 80 files.
Here every limit is leased as usual, so the first rack gets just the share that it will have later. It loses work for a cap that the rest do not keep. A site that minds can raise the cap, and then learns nothing of that cap meanwhile.

## The totals

The leader sums the readings once a second, and commits the sums. Each root then adds up the same totals, which outlast elections and are in backups. An election loses about a second. Totals kept by the leader alone would have begun anew at each.

## What joining a cluster showed

- A lowering over a node whose hardware refuses writes named its whole enclave, since only *silent* nodes were singled out. A guard can fail while its agent answers.
- The boot draw was only in the type that `device check` prints. The guard reported a lower minimum, so every real node would have had a warning of mismatched hardware, and `node set --min` could have gone under what a rebooting node draws. It is now the guard's own lowest setting.
- Our test demanded the floor at the instant that a rebooted node took work. The node had its floor at 3.4 s, a new lease at 4.49 s and work at 4.55 s, so the test was wrong.
