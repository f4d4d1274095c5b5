# A brief cut floored a DaemonSet's nodes

**Found by** an independent test of [that fix](pods-run-before-their-guard.md), by a model.

**How it showed.** Four busy nodes whose guards run in pods were cut off for 1.6 s. The first to be heard again went to their floors, though such a cut is promised to cost nothing.

**Cause.** The manager counted each node at its highest setting from its first missed report, and cut those that it heard to make the room.

**Fix.** It waits until the silence has outlasted the node's lease, which a cut of 2 s does not.

**Cost.** A machine that boots and starts a job in 2 s passes the cap again, so `pods-run-at-once-after-a-quick-boot` is open. One that takes 4 s does not.

**Why not both.** After 2 s, a boot and a cut look alike. Room could be made early only for a node that is silent alone. But a manager sees only its own enclaves, so the nodes of a cut that spans enclaves would still be cut for each other. That was not built.

**Tests.** `TestUngatedNodesKeepTheirSettingsThroughACutOfTwoSeconds`; scripts `blip-floors-daemonset-nodes` and `pods-run-soon-after-a-lease`.
