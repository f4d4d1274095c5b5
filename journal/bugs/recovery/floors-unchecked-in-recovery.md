# In a recovery, floors and caps that did not fit were saved

**Found by** independent tests of the limits, tools and roots, by models.

**How it showed.** After a restore, floors of 128 kW were saved under a coming limit of 100, and went out. A cap was saved under the floors of removed nodes that ran.
`--accept-loss --cap` took a cap under all floors, and made it the feed.

**Cause.** Because reserves are guesses in a recovery, every test of floors was waived, or left out all strays.

**Fix.** Only the guesses are left out. The floors that will last must fit every circuit, every coming limit, and the cap, or the feed while no cap is named. A stray
keeps the last floor that it was known to have beside the guess. A recovery in place takes a cap under the floors as not named.

**Tests.** The tests of recoveries in `state/growth_test.go`; `faults/recovery/floors-unchecked-after-restore.sh`, `floor-after-restore.sh`, `cap-during-recovery.sh` and
`accept-loss-under-floors.sh`.

**Cost.** A removed machine of the backup counts against a new cap until `node off`, even if it has since been powered down.
