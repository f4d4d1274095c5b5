# A hall that died while joining kept the site over its cap

**Found by** an independent test of halls, by a model (`dead-joining-hall-keeps-site-over`). No lowering was enforced, although its nodes were at their floors.

**Cause.** The site counted the hall at its own cap until it said that it had settled.

**Fix.** If the hall had taken its base, that figure now lapses with its leases and holds.

That left the script wrong in 2 runs of 5, since a joining hall borrows for up to 4 s before it takes its base. So it now saves that base as soon as it borrows, and tells the site. From then on any of its leaders that loses the site takes the base, and renews no lease until it has. The figure lapses in that case too.

**Cost.** An election in the hall during those seconds takes its nodes down to the base for a moment. A cluster that dies within a few round trips of its first word is still counted at its own cap. The site cannot tell that from one that never heard it, which would go on drawing so much.

**Test.** `TestSiteStopsCountingADeadHallThatHadYetToFitItsBase` and `TestSiteStopsCountingAHallThatIsLostBeforeItsFirstLoan`.
