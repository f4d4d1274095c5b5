# Watching ended a quarantine

**Found by** an independent test of BMCs, by a model.

**How it showed.** A quarantined node was only watched for 40 s. It passed its test while it drew 3.1 kW, and its next job passed the cap by 1.7 kW.

**Cause.** A watched node's readings are cut down to its setting, and both the agent and the roots took those for a test.

**Fix.** No reading of a watched node counts in a test. The roots no longer judge readings themselves.

**Cost.** None.

**Tests.** `TestAWatchedNodePassesNoTest`, `TestOnlyEvidenceOfATestEndsAQuarantine`; script `watching-ends-a-quarantine`.
