# A missed limit was said to be replaced

**Found by** an independent test of the real programs, by a model.

**How it showed.** A limit of 8 s was broken by 60 kW throughout. It ended as replaced by a revision that the history lacked.

**Cause.** The entry that only brought the time counted as a later change.

**Fix.** Such a change is *missed*, in its outcome and in the history. The outcome keeps `replaced_by`, as that of a lost change does, so programs that poll still stop.

**Tests.** `TestALimitThatEndsUnmetIsMissed`; script `missed-limit-said-replaced`.
