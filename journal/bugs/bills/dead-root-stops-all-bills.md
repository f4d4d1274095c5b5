# A dead root stopped all bills after an upgrade

**Found by** an independent test of upgrades, by a model. A cluster that was upgraded with `--without 3`, as the changelog says, billed nothing until that root was replaced.

**Cause.** Bills need format 4, and the switch waited for every root.

**Fix.** It no longer waits for a root that the others have started without. If that returns with an old version, it is shut out like any old root after the switch.

**Cost.** After such a start, going back needs the backup. A dead root that nobody gives up was [another bug](dead-root-in-upgrade-stops-bills.md).

**Test.** `TestAReplicaThatWasGivenUpDoesNotHoldTheFormatBack`; on real processes `dead-root-stops-all-bills`.

**Again.** The script later failed for another reason. Roots that have all stopped [wait for a cache](../../../docs/recovery.md#after-a-reboot-with-no-caches), and programs before 0.4.0 left none, so the documented upgrade leased and billed nothing until `confirm`.
Those releases could remove no root, so their data now raises that doubt only if a cache knows of later roots. `TestDataFromBeforeRootsCouldBeRemovedNeedsNoCache` shows it.
