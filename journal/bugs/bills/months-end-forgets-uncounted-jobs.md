# A month's end forgot runs before they were counted

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 30,000 jobs ran over a month's end, and 19,700 lost 30 s each. With 12,000 jobs on shared nodes, thousands had gaps for good or paid for their neighbours.

**Cause.** Past about 10,000 ended runs, the book forgot the oldest that had a record. A record is saved after 3 s whether or not its counts have come. A forgotten run also makes a gap of all earlier time that its neighbours have yet to count.

**Fix.** From format 7 on, no run is forgotten within five minutes of its end, unless the book has 60,000. A run that goes then with work undone raises the warning `bills_incomplete`, and its sharers get gaps. A cut also keeps the run's sums, and has no neighbour counted again.

**Tests.** `TestRunsThatEndTogetherAreKeptUntilTheyAreCounted` and `TestWithTinyBoundsABillIsRightOrHasAGapThatIsExplained`; on real processes `months-end-forgets-uncounted-jobs` and `months-end-loses-sharers-energy`.

**Cost.** Above about 33 ends a second, the book is up to six times as large. Its snapshots were too, until they were [compressed](../../flooded-snapshots.md). Roots that [depend on a nearly full disk](../roots/one-low-disk-holds-up-jobs.md) refuse job notices for those five minutes.
