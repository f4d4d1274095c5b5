# A restored site freed a base that silent nodes kept

**Found by** an independent test of halls, by a model.

**How it showed.** A hall whose nodes keep their settings was cut off, and 48 of them hung. The site was restored and the base lowered. The site then called 200 kW enforced over 240, for good.

**Cause.** The hall compared its kept loan with the site's newest offer only when an offer came. Both were 0 W then. When the base fell, the kept one still counted from the old base, and so grew by 90 kW that nobody held.

**Fix.** `recount` makes the comparison, so it follows every change of the base too.

**Tests.** `TestAKeptLoanCountsFromTheBaseOfARestoredSite`, and the script of this name.
