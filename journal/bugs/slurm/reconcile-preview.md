# The preview of a list of jobs showed no effect

**Found by** an earlier check, by a model.

**How it showed.** A dry run of a list that swapped two jobs' priorities said that no job would lose or gain. Made, it moved 40 kW.

**Cause.** The preview's model had no case for a list.

**Fix.** It gives each node the jobs of the list's lines, and keeps pinned priorities and the jobs that started after `as_of`.

**Test.** `TestAListsPreviewShowsWhatItsNoticesWould`; on real processes `reconcile-preview`.

Ends after `as_of` were [mended later](../operators/suspected-wrong-answers.md). **Cost.** None.
