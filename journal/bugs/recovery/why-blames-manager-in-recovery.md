# `why` blamed a manager during a recovery

Found by running the tests while their processes were stalled at random, by a model.

**How it showed.** `TestARecoverySaysWhatItWaitsFor` failed once. Just after an election, `why` said that no manager answers, where the recovery held every node at its floor.

**Cause.** A new leader has not heard the managers yet, and that cause was tried before the recovery.

**Fix.** While a recovery holds the machine, it is the cause for a node with no manager too, since a manager would free nothing.

**Test.** `TestARecoveryIsTheCauseThoughNoManagerAnswers`. **Cost.** A manager that is really down then shows only in `status`.

In the same runs `TestStoppedNodeFallsToItsFloor` failed once, by its own fault: the stall's tracer changed the stopped process's state from `T` to `t` for a moment. It now waits to see `T`.
