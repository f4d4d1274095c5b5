# `can-stop` said yes just after another root had gone silent

**Found by** an independent test of the operator's tools, by a model (`can-stop-counts-a-root-that-it-cannot-reach`).

**Cause.** It waited 3 s for that root, and then went by what the others had said at the start.

**Fix.** If any other root has not answered, it asks all again. Counting a root as gone because this machine cannot reach it lost, since the roots may reach it well.

**Cost.** With one root silent, a yes takes 6 s in place of 3.

**Test.** `TestCanStopAsksAgainOnceARootHasNotAnswered`.
