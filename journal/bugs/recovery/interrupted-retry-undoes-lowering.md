# A second try that was held up undid a lowering

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A desk's clock was 1 s fast. Its raise was interrupted, and saved 6 s later, after a lowering (`faults/operators/interrupted-retry-undoes-lowering.sh`).

**Cause.** After a `late` answer, only the command's whole timeout bounded a try.

**Fix.** That try has 1 s by the roots' clock, and each further one twice as long.

**What lost.** Sending the corrected time with each try would shut out for good a link whose round trip is over 0.5 s.

**Tests.** `TestAClientWithAWrongClockCountsItsDeadlineByTheRoots`.
