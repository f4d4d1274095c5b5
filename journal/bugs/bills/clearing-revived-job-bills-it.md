# Clearing a revived job away billed it

**Found by** an independent test, by a model. A job of 8 s paid for about 40, up to the `job end` that cleared it after a restore.

**Cause.** With new agents, nothing told that call from [a true end notice](revived-end-unbilled.md).

**Fix.** From format 5 on, an end that gives a reason, and is not a scheduler's, is taken for a person's. It dates the end only once something shows that the job ran on. Otherwise the time is a gap.

**Rejected,** by reasoning: going by the token's role alone. An epilog may have an operator's token, as in `revived-end-unbilled`, and its jobs would lose their bills.

**Left open.** A `job end` with no reason is that epilog's very request, so it is still believed.

**Test.** `TestAPersonWhoClearsARevivedJobAwayDoesNotDateItsEnd`, and on real processes `clearing-revived-job-bills-it`.
