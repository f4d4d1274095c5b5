# `device restore` waited in vain for a node that was off

**Found by** an independent test of Redfish, by a model.

**Seen.** It waited for 90 s, and blamed the BMC or the cluster.

**Cause.** No agent speaks for such a node, so the roots never answer.

**Fix.** It says at once that the node is off, and what to do.

**Tests.** `TestRetiringANodeThatIsOffSaysSo`, and the script `powered-down-node-cannot-be-restored`.
