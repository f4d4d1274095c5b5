# The root that saw least wrote the bill

**Found by** recorded histories under load, an independent test of the clients, a trial of other tests' leads and an earlier check, all by models.

**How it showed.** One follower that had been down, paused or given a new disk replaced a right record on every root. A guest's 20 s were billed twice; a job that had lost nodes kept 60% of its energy;
one of 0.3 s was billed 45 times over; the cap was blamed for a limit. A root that returned after 36 days replaced a sealed day's totals with its guesses.

**Cause.** Of two records the one with less gap won, and a root that never learned of some nodes, or of a guest, sees no gap. It also filled the time before a tally opened from the node's recent draw,
whoever had had the node.

**Fix.** Each root's record is made sound by itself. A tally is extended back only to the time from which the book knows every job (`Book.Known`), and never outside the run. Records then rank by the
time measured, less up to 2% for `Doubt`: the time in which the root skipped entries, heard nothing of a node, or had to move a tally. Sealed totals count their guessed ends, which do not rank.

**Tests.** The first five of `joblog/missing_test.go`; on real processes `root-down-bills-twice`, `late-root-cuts-bill`, `new-disk-shrinks-bill`, `paused-root-bill`, `long-gone-root-rebills` and `limit-blamed-on-cap`.

**Not done.** Letting any root that missed something lose outright is simpler. But over a week's job most roots restart once, and the one that did not would win even if it had lost the last tallies.
A tolerance between two records is not transitive, so roots would not agree. Hence one number for each record.

**Cost.** None in use. A root that skipped entries shows a gap of some milliseconds in its own record.
