# A raise whose body was held up undid a lowering

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** The command had been interrupted, and its raise was saved 5 s after a lowering (`faults/operators/interrupted-raise-undoes-lowering.sh`).

**Cause.** Only the headers were timed.

**Fix.** A body of up to 64 KiB is timed too.

**Tests.** `TestAChangeWhoseBodyWasHeldUpIsNotSaved`.
