# A hall's load was called enforced with no room for it

**Found by** an independent test of halls, by a model.

**How it showed.** In four ways, a reading was "enforced" while the feed had up to 367 kW of 300. The load passed the hall's floors, with the site or without it. It took the reserve of a quarantine. Or it rose to a fallback that a dead site had lent to another hall.

**Cause.** The hall asked only whether its leases fitted, which they do at zero. And the site's word promised the fallback, while it counted only the reading.

**Fix.** A reading waits until it fits the hall's [credit](../../hall-credits.md) and `CanPay`, which counts floors, distrusted devices and leases with their sign. `floors_over_base` says by how much a load is over.

**Cost.** A hall that is cut off now pays for any rise itself, also within its fallbacks.

**Tests.** `TestAHallsLoadIsNotEnforcedWhileNeitherItsNodesNorItsSiteHaveRoom` and `TestAHallsLoadDoesNotTakeTheReserveOfItsQuarantine`. The scripts are `hall-load-over-site-cap-said-enforced`, `halls-load-enforced-past-its-floors`, `halls-load-takes-a-quarantines-reserve` and `halls-load-enforced-on-a-dead-sites-word`.
