# The busy half of a job was cut whenever the other half dipped

**Found by** an independent test of the sharing on real processes, by a model.

**How it showed.** The halves of a job on `bmc` took turns to dip for 5 s. The job was owed up to 35% of its ranges, and over 16% for 9 to 14 s of 20.

**Cause.** A node followed its job into a dip if it had been in the one before. With halves that take turns, that is just the half that stays busy.

**Fix.** A node that stayed out of the dip before its last does not follow. The mistake is still made in a job's first two dips.

**Test.** `TestPartsOfAJobThatTakeTurnsToDipDoNotFollowEachOther`, and `faults/sharing/halves-take-turns.sh`.

**Cost.** A node that misses one dip gives up its watts later in the next.
