# A hall that died while joining kept the site over its cap

**Found by** an independent test of halls, by a model (`dead-joining-hall-keeps-site-over`). No lowering was enforced, although its nodes were at their floors.

**Cause.** The site counted the hall at its own cap until it said that it had settled.

**Fix.** If the hall had taken its base, that figure now lapses with its leases and holds. A cluster that dies before it has taken one is still counted at its own cap: the site cannot tell that from a cut, in which it would go on drawing so much.

**Test.** `TestSiteStopsCountingADeadHallThatHadYetToFitItsBase`.
