# A run whose start was dated between two pages was listed twice, or not at all

**Found by** an independent test of bills, by a model (`paged-search-repeats-a-redated-start`).

**Cause.** A run's start is its key. A date that moves it empties that run and adds another, which had a place of its own in the order.

**Fix.** From format 7 on, the new run takes the emptied one's place: its start, its first end and the number of its first record.

**Test.** `TestARunWhoseStartIsDatedBetweenTwoPagesIsListedOnce`, for a running job and for ended ones on either page.
