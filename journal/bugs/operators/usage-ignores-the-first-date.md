# The date 0001-01-01 was taken for none

**Found by** an independent test of the clients, by a model.

**How it showed.** `usage --since 0001-01-01` reported only this month (`usage-ignores-the-first-date`).

**Cause.** It is Go's zero time.

**Fix.** The command and the API refuse it.

**Test.** `TestTheFirstDateIsNotTakenForNone`.
