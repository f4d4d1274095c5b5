# After weeks under a ramp, the roots dropped a manager's summaries

Found by an independent test of long uptimes, by a model.

**How it showed.** With nodes 50,000 times as large as usual, all fell to their floors after a minute of dips. Usual ones would take about 45 days (`ramp-counter-outgrows-wire`).

**Cause.** Sums over a whole tenure were sent as powers, which the codec refuses above 2^40 W.

**Fix.** The five sums have a bound of their own, 2^60. Their bytes are the same. Letting them wrap would have made a root of 0.4.0 read a huge negative step.

**Test.** `TestASummaryCarriesTenYearsOfDips`.

**Cost.** None. Stored sums were not reviewed.
