# A lagging root could pass for a source of records

**Found by** a model, by reading. It was shown in a test, and not on real processes.

**How it would show.** Two roots return together. One takes a snapshot just as it begins to ask the other, and counts the records that both lack as copied.

**Cause.** `CopyFrom` noted how far the log had come before it read what the archive lacks. A snapshot in between added a lack that the source was not required to have passed.

**Fix.** It reads the two in the other order.

**Test.** `TestASnapshotThatComesAsACopyBeginsLetsNoLaggingSourcePass`.
