# A later limit was called replaced, or enforced, when it was not

**Found by** an independent test of the core, by a model.

**How it showed.** Prolonging a limit before its start ended its `limit add` as replaced (`prolonged-coming-limit-said-replaced`). One whose load rose before its start was called enforced with settings of 134 kW under a ceiling of 80 (`earlier-load-passes-a-coming-limit`).

**Cause.** Every change of a coming limit replaced its wait. And a wait leaves out the loads that rose since it was saved, which suits only a limit that applies at once.

**Fix.** A wait is replaced only by a limit that is higher, or does not hold at the old start. Loads are left out only from when the limit is applied.

**Test.** `TestALaterLimitIsReplacedOnlyByOneThatAsksForLess` and `TestALaterLimitWaitsForALoadThatRoseBeforeItsStart`.
