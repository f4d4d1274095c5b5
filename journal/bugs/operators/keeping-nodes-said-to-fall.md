# The history said that `keep` nodes fell

**Found by** an independent test of circuits, by a model.

**How it showed.** Once, 333 such nodes were said to have fallen to their floors. None had.

**Cause.** The count of answering nodes came from a new summary, and that of silent `keep` nodes from older readings. This was found by reading, and the real run was not repeated.

**Fix.** At least as many `keep` nodes count as silent as the summary implies.

**Test.** `TestNodesThatKeepTheirSettingsAreCountedBeforeTheirReadingsCome`.
