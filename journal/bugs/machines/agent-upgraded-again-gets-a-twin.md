# An agent that was upgraded again got a twin

**Found by** an independent test of recent fixes, by a model.

**How it showed.** An agent on port 0 went back to 0.4.0 and was upgraded again. It passed for a second machine, and its held nodes stayed at their floors.

**Cause.** 0.4.0 overwrites only the first line of the port's note. The stale second line had the third run say that it had not moved.

**Fix.** The first line pads the port with zeros, which 0.4.0 reads but does not write. Without them, the second line is ignored.

**Tests.** `TestOnlyTheFirstRunAfterEachUpgradeAccountsForANewPort`; script `agent-upgraded-again-gets-a-twin`.
