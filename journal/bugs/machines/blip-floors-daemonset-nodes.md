# A brief cut floored a DaemonSet's nodes

**Found by** an independent test of [that fix](pods-run-before-their-guard.md), by a model.

**How it showed.** Four busy nodes whose guards run in pods were cut off for 1.6 s. The first to be heard again went to their floors, though such a cut is promised to cost nothing.

**Cause.** The manager counted each node at its highest setting from its first missed report, and cut those that it heard to make the room.

When such a node died, its manager and the roots also both kept its room for a second, which floored its neighbours. And the manager kept only the node's `max`, which a machine with no guard does not know.

**Fix.** That change is undone, so only the roots make room. I first had the manager wait for the end of the node's lease. That kept the promise, but was only 1.1 s quicker than the roots, and still counted twice.

**Cost.** The room is there after about 4.3 s. A machine that boots and starts a job in 2 s passes the cap again, so `pods-run-at-once-after-a-quick-boot` is open. One that takes 5 s does not.

**Why not both.** After 2 s, a boot and a cut look alike. Room could be made early only for a node that is silent alone. But a manager sees only its own enclaves, so the nodes of a cut that spans enclaves would still be cut for each other. That was not built.

**Tests.** `TestUngatedNodesKeepTheirSettingsThroughACutOfTwoSeconds` and `TestRoomIsMadeOnceForASilentUngatedNode`; scripts `blip-floors-daemonset-nodes`, `silent-daemonset-node-counts-twice` and `pods-run-soon-after-a-lease`.
