# A fallback or a daily limit that stood was called replaced

**Found by** an independent test of the limits and a trial of leads, by models.

**How it showed.** A new fallback exited 7 when the meter's next reading was 100 W lower. A daily limit that was added just after its hours was replaced by the first step
of its own ramp. Both stayed in force.

**Cause.** A change of terms was judged by the reading that has to come with it. A limit was judged by the one value that it had when it was saved.

**Fix.** A change of terms is replaced only by other terms, and the history gives the former ones. A limit that was saved on its ramp follows that ramp.

**Tests.** `TestAMetersNextReadingDoesNotReplaceANewFallback` and `TestALimitIsNotReplacedByTheRiseOfItsOwnRamp`; `faults/enforced/fallback-said-replaced.sh` and
`daily-said-replaced.sh`.

**Wrong turns.** Taking any request that names terms for a change of them was wrong: a meter may repeat them with every reading.

**Cost.** None.
