# A job was dated an hour ahead, and lasted 3 ms

**Found by** an earlier check, by a model that ran the API's tests in virtual time.

**How it showed.** With one root's clock an hour fast, a job of over a second was recorded as 3 ms in 66 runs of 673.

**Cause.** With two clocks heard, nothing says which is right, so a root used its own. It compared again only every 100 ms, in which it could hear the third, lead, and date a start. The end was then dated before the start.

**Fix.** A root compares at every turn until a majority has agreed, and then keeps to that time while only two are heard. If a start is dated ahead all the same, the record counts from when the root applied it.

**Tests.** `TestAFastClockDatesNothingOnceAMajorityHasOutvotedIt` and `TestAStartThatAFastClockDatedCostsNoEnergy`.

**Left.** A root that has only ever heard one other, with which it disagrees, still dates by its own clock.
