# A hall's page hid its site, and a site's preview its halls

**How it showed.** A hall showed 72% of its own cap while the site's loan throttled nearly every node. A site's preview of a lowering named nobody.

**Fix.** While the site binds, the page and `status` give the draw as a share of the base and the loan. A site's preview names the halls that want more than their bases, or for a raise, those with throttled nodes.
It gives no watts for each, since those depend on jobs' priorities, which only the halls know by name.

**Tests.** `TestAHallsDrawIsAShareOfWhatItsSiteAllows`, `TestASitesPreviewNamesItsHalls` and `TestASitesLoweringFallsOnTheHallsThatBorrow`.
