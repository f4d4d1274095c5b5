# The history missed a fall during an election

Found by running the page's test while its processes were stalled at random, by a model.

**How it showed.** `TestOperatorLowersTheCapOnThePage` failed in one run of three. At first the test was at fault: it took the history's newest row for its own, and a stall had added an election. It now looks for the newest request, and
the newest fall. It then failed again, and rightly: the manager was dead and every node at its floor, but the history had no `fall`.

**Cause.** Only the leader's memory held how many nodes had answered. A new leader began at 0, so a fall within a lease of an election was none, and a `return` after one was never told.

**Fix.** Samples, which followers copy already, carry the number of nodes and of those that answer. A new leader works out from them and from the last event what its predecessor knew, and hears the managers for a lease before it judges.
Counting every node that was ever heard was simpler, but would call booting nodes fallen.

A fall's cause was also read at the last moment, so a manager that was late just then was blamed for its agents. It is now read at the moment when most nodes answered.

**Tests.** `TestAFallOrAReturnDuringAnElectionIsToldOnce`, `TestASilentManagerIsBlamedForAFallUnlessItsAgentsFellFirst`.

**Cost.** Two more fields in `/v1/series`. A fall just after an election is told up to 3 s later.

The same test later failed once in 20 runs on a starved host: its one preview came just after an election, and the page rightly said that it had no readings. It now asks again until the preview has them, and then demands the same effects.
