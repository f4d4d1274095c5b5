# `--without` did nothing for a root that ran with another cluster's disk

**Found by** an independent test, by a model, by reading the code.

**How it showed.** Two whole roots with no marks waited for ever for the third, which ran as `foreign`, although `--without` named it.

**Cause.** A root that is given up is still waited for while it is heard, since its report is better than the operator's word. A foreign root is heard, and never reports.

**Fix.** A foreign root counts as silent there.

**Test.** `TestAnOperatorCanGiveUpAReplicaThatRunsWithAnotherClustersDisk`.

**Cost.** None.
