# A restart of idle nodes' agents took a low job to its floor

**Found by** an independent test of the core, by a model.

**How it showed.** On `bmc`, restarting the agent of 48 nearly idle nodes cut a low job from 2,074 W a node to its floor for 2 s (`restarted-agents-floor-a-low-job`).

**Cause.** Until it has a reading, an agent asks for its highest setting. The manager put that in the place of the want that it knew.

**Fix.** A recent want stands until the first reading is due.

**Test.** `TestTheRestartOfIdleNodesAgentsCostsBusyNodesNothing`.
