# An old cache, or one that an edit had cleared, vouched for rolled-back roots

**Found by** an independent test of the fixes to the roots, by a model. The nodes got 198 kW after a cap of 150 kW was enforced.

| Script | Cause |
|---|---|
| `first-cache-outvotes-later-ones` | The first cache to be heard ended the doubt for good, though it was older than the change of roots |
| `new-cluster-file-blinds-the-caches` | An edit of the cluster file cleared a cache's list of roots but not its epoch, so it vouched for any roots |

**Fix.** There are three parts.

- A call names the version of its manager's list, and an agent follows no manager that lacks a change which the agent knows. That needs no bound, since an agent can only keep its own node at its floor by it.
- A cache that knows of later roots in the same epoch brings the doubt back, for 30 minutes after its end. `confirm` ends that time. This protects the nodes whose caches are old.
- A cleared list leaves its version behind, which counts in the epoch that the process follows.

**Rejected.** Bringing the doubt back is not enough by itself: the manager's offer lasts for some seconds more, in which it would serve the very agents that know better. Without the bound, one node's key could stop the cluster at any time.
The bound is not stored, so a root that restarts within it forgets it.

**Cost.** A call has about 6 more bytes. A manager that has yet to hear of a change of the roots cannot take over a node that has, until its next heartbeat is answered. For 30 minutes after a power cut, a node's key can hold all nodes at their floors until `confirm`; before, it could do so only at the start.
An agent that knows of later roots stays at its floor after `confirm` too, until its cache is emptied.

**Tests.** `TestALateCacheBringsTheDoubtBackForAWhile`, `TestAnAgentFollowsNoManagerWhoseRootsLackAChangeThatItKnows` and `TestEditsOfTheClusterFileClearAListButNotItsVersion`. No seed has caches.

**Since.** A cache that came too late, or to a follower, or beside a removed root that never stopped, [now counts too](removed-leader-hears-no-later-cache.md).
