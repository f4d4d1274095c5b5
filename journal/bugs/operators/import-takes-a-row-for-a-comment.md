# A row that began with "# 12" was skipped, and its circuit pruned

**Found by** an independent test of the operator's tools, by a model (`import-takes-a-row-for-a-comment`).

**Cause.** Comments were dropped before a line was split.

**Fix.** In a file of circuits, a comment with a cell for each column is refused as ambiguous.

**Cost.** A row that was commented out must be deleted.

**Test.** A case of `TestACircuitFileThatCouldBeMisreadIsRefused`.
