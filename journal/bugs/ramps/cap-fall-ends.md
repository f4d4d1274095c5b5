# A falling cap began too high, or never ended

Found by an independent test of ramps, by a model.

**How it showed.** A fast ramp down first raised the ceiling by up to a second of its rate (`faster-ramp-raises-the-ceiling`). A fall that ended after the year 9999 broke `status` (`endless-ramp-breaks-status`).

**Cause.** The fall is worked back from its end, which is rounded up to a second and had no bound.

**Fix.** The fall is also held under the cap from which it began. One that ends after 2100 is refused. Both begin with format 5.

**Test.** `TestAFallingCapNeverStartsAboveThePresentOne` and `TestAFallThatOutlastsTheCalendarIsRefused`.

**Cost.** None.
