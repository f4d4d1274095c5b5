# A later limit lost its room for holds to changes that raise no floor

**Found by** an independent test of the core, by a model (`later-limit-loses-its-room-for-holds`). A limit of 90 kW was called enforced, and then passed by 17 kW on hung nodes that kept their settings.

**Cause.** Only a request that raised a floor was checked against a later limit. A wider range, a new hold, an import of circuits and a load were not.
And whether the limit had been promised was inferred from its having room now. That is untrue before the first hold, and for as long as any node with a hold has yet to confirm a change.

**Fix.** A limit is promised if its first start is to come, and no change waits for it. A request is refused if it adds to what such a limit's nodes can keep, beyond the limit. An import is checked in the same way.
A load is never refused, since it draws its watts either way. If it takes the room, its own change waits until the limit is applied and met, as the limit's would have done in the other order.

An independent test of this fix, by a model, found two holes, which are closed too. A daily limit that had been in effect took a first hold (`daily-limit-loses-its-room-for-holds`): it now counts as promised whenever it has the room.
And a load's wait passed for the limit's own, which freed the room (`passing-load-frees-a-later-limits-room`): it is now marked as a load's.

**Rejected.** Taking back the limit's "enforced" would cover every cause at once, but no outcome may change.

**Cost.** `load set` can time out for such a load, although that is saved and counted.

**Tests.** `TestNoChangeOfHoldsTakesTheRoomOfALaterLimitThatIsEnforced`, `TestNoImportPutsHoldsUnderALaterLimitThatIsEnforced`, `TestALoadThatTakesTheRoomOfALaterLimitWaitsUntilTheLeasesLeaveThat`, `TestTheFirstHoldTakesNoRoomOfADailyLimitThatHasBeenInEffect` and `TestALoadThatWaitsFreesNoRoomOfALaterLimit`.

**Since.** Hung nodes could still pass the limit beside such a load. [A later fix](later-limit-loses-room-to-loads-and-halls.md) replaced the load's wait.
