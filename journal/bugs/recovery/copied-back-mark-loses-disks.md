# Marks that were copied back made whole disks count as lost

**Found by** an independent test of recoveries, by a model.

**How it showed.** After `cp -a` of an old cluster directory no root led (`faults/recovery/copied-back-mark-loses-disks.sh`).

**Cause.** A copy in place keeps the mark's inode, and random stamps cannot say which of mark and disk is the old one.

**Fix.** Stamps rise by random steps while the two agree. A mark that is behind its disk is ignored, like any other copy.

**What lost.** The file's times cannot tell `cp -a` from `chown`. A new inode at each stop would miss a kill.

**Cost.** One rollback in a million to a disk with unrelated stamps escapes the mark.

**Tests.** `TestMarksThatAreCopiedBackLoseNoDisk`.
