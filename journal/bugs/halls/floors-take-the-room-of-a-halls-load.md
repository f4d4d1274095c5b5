# Floors, `node on` and a joining took the room of a hall's load

**Found by** an independent test of halls, by a model.

**How it showed.** A hall's load did not fit above the bases, so it came off that hall's nodes. A higher floor, a rack that was switched on, or a joining was then called enforced. The feed had 374 kW under an "enforced" 320, for good.

**Cause.** The checks of the base left the loads out. The loan's room was clipped at zero, so leases of nothing "fitted" a deficit.

**Fix.** `BaseRoom` takes off the base whatever the hall's [credit](../../hall-credits.md) does not cover. A request is judged at the fallbacks, and a floor is reserved, or a joining enforced, only once the credit is there.

**Tests.** `TestFloorsCannotTakeTheRoomOfAHallsLoad`, `TestAFloorWaitsForTheCreditThatItCountsOn` and `TestAJoiningWaitsForRoomForTheHallsLoads`. The scripts are this one, `node-on-in-a-loaded-hall-passes-site-cap` and `join-with-a-load-over-site-cap-said-enforced`.
