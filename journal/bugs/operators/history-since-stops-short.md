# `history --since` stopped at 26,000 entries with no word

**Found by** an independent test of the clients, by a model (`history-since-stops-short`).

**Cause.** The highest limit was not raised when refusals got room of their own.

**Fix.** It is the sum of all that is kept.

**Test.** `TestSinceAsksForAllThatTheHistoryKeeps`.
