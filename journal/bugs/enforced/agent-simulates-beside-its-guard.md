# An agent simulated beside its guard

**Cause.** An agent with no type in the cluster file ignored its guard, and nothing said so.

**Fix.** It uses the packaged guard's socket if that exists, and refuses to simulate beside it. The packaged unit waits for a guard unless told to simulate. The log names simulated nodes.

**Left open.** A guard with another socket cannot be found, so the roots must also doubt such a node: `added-real-node-is-simulated`.

**Test.** `TestAnAgentSimulatesOnlyWhereNoGuardIsFoundOrExpected`.
