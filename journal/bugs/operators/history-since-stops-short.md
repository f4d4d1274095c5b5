# `history --since` stopped at 26,000 entries with no word

**Found by** an independent test of the clients, by a model (`history-since-stops-short`).

**Cause.** The highest limit was not raised when refusals got room of their own.

**Fix.** The CLI asks for page after page. A first fix raised the limit, and an independent test by a model found that roots of 0.6.0 then refused every `--since` (`history-since-fails-on-old-roots`).

**Test.** `TestSinceListsMoreThanOneAnswerMayHave`.
