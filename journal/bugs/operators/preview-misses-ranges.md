# Previews missed a sharer's maximum, and confused the two pins

**Found by** an independent test of the clients, by a model.

**How it showed.** `job set guest --max 1.8kW --dry-run` said that nobody would lose, and the job on the same nodes lost 28% (`preview-misses-a-sharers-maximum`). A repeated start of a job with a pinned priority or range was previewed 22 kW wrong (`preview-confuses-pinned-range-and-priority`).

**Cause.** The preview had its own copies of two rules. It used only the foremost job's range, and took a pinned priority for a pin of everything. A list's preview ignored ranges too.

**Fix.** It calls the state's own `CommonRange` and `KeepPins`.

**Test.** `TestAPreviewOfAJobsRangeGivesTheDrawThatFollows`.
