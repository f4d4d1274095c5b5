# A replaced move excused its nodes' jobs for good

**Found by** an independent test of the auditor, by a model.

**How it showed.** After two quick moves, a doctored record kept a high-priority job at its floor for 30 s, and passed (`audit-excuses-replaced-move`).

**Cause.** A move excuses its nodes' jobs until it is done, and a replaced one never is.

**Fix.** A replaced move is over for each node once that node has arrived, or a later move has taken it over.
Ending it for all nodes at the replacement would be simpler, but would blame the cluster for nodes that are still on their way.

**Test:** `TestAReplacedMoveExcusesOnlyUntilItsNodesArrive`.

**Cost.** None.
