# Beside a quarantine, a hall's floor rose before any node was cut for it

**Found by** seeds 120000200030 and 120000200968. It was never released.

**How it showed.** A hall's nodes could have 32 and 176 W more than its base and its loan.

**Cause.** If waiting floors and a quarantine do not both fit a limit, no watts are kept for the floors, so that the device can be tested. Under a cap, such floors then wait.
But a hall may borrow for its quarantine, so its floors rose on the word that the leases fit a base which had kept nothing for them.

**Fix.** If the loan has room for both, the hall cuts its leases for the floors, and then gives a word that says so. Otherwise the floors wait, and the hall still settles.

**Rejected.** Floors that always wait for the quarantine would hold up `node on` in a site with room. A base that always keeps their watts would starve the test in a full site.

**Test.** `TestAFloorBesideAQuarantineInAHallRisesOnlyIntoRoomThatWasMade`.
