# Clearing a revived job away billed it

**Found by** an independent test of bills, by a model. A job of 8 s paid for about 40, up to the `job end` that cleared it after a restore.

**Cause.** With new agents and no kept file, the roots took that call for [a true end notice](revived-end-unbilled.md).

**Fix.** An epilog has no terminal and explains nothing. So an end that has a reason of its own, or was typed at a terminal, counts as a person's.
From format 5 on it only clears a job away that is still in doubt: the end is guessed, and the rest is a gap. The job is billed up to it after all if its nodes show that it ran on.

**What failed.** The first fix took any reason for a person's. The command always sends one, so jobs that had run on lost their energy, and it was undone.

**Rejected,** by reasoning: going by the token's role. An epilog that uses an operator's token would lose energy in the same way.

**Left open.** A script that clears jobs away with no terminal and no `--reason` makes the very call that an epilog makes, and still bills them. Nothing can tell the two apart.

**Test.** `TestAPersonWhoClearsARevivedJobAwayDoesNotDateItsEnd`; on real processes `clearing-revived-job-bills-it` and `revived-end-unbilled`.
