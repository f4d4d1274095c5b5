# An agent simulated beside its guard

**Cause.** An agent with no type in the cluster file ignored its guard, and nothing said so.

**Fix.** It uses the packaged guard's socket if that exists, and refuses to simulate beside it. The packaged unit waits for a guard unless told to simulate. The log names simulated nodes.

A guard with another socket cannot be found, so the roots also doubt such a node. An agent that was given no mode says so in its data sheet. Once the cluster or its site has had a real node,
that node counts like one whose guard only watches: at its maximum, with no limit over it enforced.

**An option that lost.** Refusing to simulate without `--simulate` is simpler, but it breaks `wattlease node` by hand, which 0.5.0's manual promises.

**Tests.** `TestAnAgentSimulatesOnlyWhereNoGuardIsFoundOrExpected`, `TestANodeThatSimulatesUntoldIsDoubtedOnlyBesideRealOnes` and `added-real-node-is-simulated`.
