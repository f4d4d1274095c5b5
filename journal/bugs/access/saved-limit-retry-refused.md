# Retries got other answers than their first tries

**Found by** an independent test of access, by a model.

**How it showed.** The retry of a saved limit was refused (`faults/access/saved-limit-retry-refused.sh`). That of a refused `root remove` removed a new root (`faults/access/refused-root-removal-retried.sh`).

**Cause.** The leader refused some requests by the present draw or roots, before the log, where first results are neither kept nor looked up.

**Fix.** From format 5 on, such a request enters the log with its refusal (`Request.Refused`).

**Tests.** `TestTheRetryOfASavedShareIsNotWorkedOutAgain` and `TestTheRetryOfARefusedRemovalOfARootIsRefused`.
