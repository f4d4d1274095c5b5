# A deadline with a decimal point was ignored

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A raise that was 5 s late undid a lowering (`faults/operators/fractional-deadline-is-ignored.sh`).

**Cause.** A header that was no integer counted as none.

**Fix.** Any number is read, and anything else is refused.

**Tests.** `TestADeadlineIsNeverIgnored`.
