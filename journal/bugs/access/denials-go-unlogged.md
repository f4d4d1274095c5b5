# One token's denials hid another's

**Found by** an independent test of access, by a model.

**How it showed.** Beside a meter with the wrong role, five attempts to raise the cap left no trace (`faults/access/denials-go-unlogged.sh`).

**Cause.** All tokens shared one rate of logged denials. Denied reads were never logged.

**Fix.** Each token has its own rate, reads included, and what passes it is counted in the log.

**Tests.** `TestOneTokensDenialsHideNoOthers`.
