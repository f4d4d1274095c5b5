# An old requeue cut a job's last day

**Found by** an independent test of the fixes to bills, by a model. A job of 30 hours fell from 337 kJ to 14.

**Cause.** [An earlier fix](requeue-in-outage-bills-the-queue.md) sent old requeues, whose age a list caps at 24 hours.

**Fix.** Older ones are left out.

**Test.** `TestARequeueThatIsTooOldToDateIsLeftOut`; on real processes `old-requeue-cuts-last-day`.
