# A flipped bit took a disk back one write

**Found by** an independent test of the roots, by a model.

**How it showed.** One bit flipped in the newest of bbolt's two meta pages. The file passed every check, one write old. With no mark to
expose it and `--without`, a saved lowering was lost (`faults/roots/meta-page-rollback.sh`).

**Cause.** Bbolt falls back on the other meta page, and does not say so. Our own test of damage allowed "as it was at an earlier time".

**Fix.** `boltfile.Check` wants both meta pages sound. It cannot tell which was the newer once one is damaged, so either counts. A power cut
does not tear one, since its 80 bytes lie in one sector.

**Tests.** `TestDamagedMetaPageTakesNoDiskBack`. `TestDamageIsFound` in `store` now accepts only the last write or a verdict of damage, but its random damage alone does not show this bug.

**Cost.** Damage to the older page, which was harmless, now makes the root copy the others.
