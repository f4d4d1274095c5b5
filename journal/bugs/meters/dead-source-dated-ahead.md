# A dead source whose last sample was dated ahead passed for live

**Found by** a reading of the code, by a model.

**How it showed.** `meter check` called it ok, and a reader that had just started counted its feed as live for 2.5 s.

**Cause.** Such a sample is dated by the poll that first has it, and the first poll has no earlier one to compare it with.

**Fix.** It counts only once a newer sample has come. The check waits for that, for two and a half samples.

An independent test, by a model, then kept a dead feed live for 32 s beside a second series, since only the oldest stamp had to move. Each series is now followed by itself.

**Cost.** A check of such a source takes one scrape longer.

**Tests.** `TestACheckWaitsForASampleThatIsDatedAheadToMove` and `TestAFeedWhoseFirstSampleIsDatedAheadCountsOnlyOnceItHasAnother`, `TestADeadSeriesThatIsDatedAheadLosesItsFeedBesideALiveOne`; script `dead-series-dated-ahead-keeps-its-feed`.
