# A mark that was copied back twice made whole disks count as lost

**Found by** an independent test of recoveries, by a model.

**How it showed.** No root led after the second `cp -a` of a saved cluster directory, or the first of one that 0.4.0 had saved (`faults/recovery/mark-copied-back-twice-loses-disks.sh`).

**Cause.** [Stamps jumped](copied-back-mark-loses-disks.md) whenever mark and disk differed, which left the saved mark out of range. Those of 0.4.0 have no order at all.

**Fix.** Stamps jump only if the mark is absent or shows a loss. New stamps are even and 0.4.0's are odd, so an odd mark is older than any disk of format 5.

**Left.** Before the switch of formats, 0.4.0 may have written last, so its mark is still believed.

**Tests.** `TestMarksThatAreCopiedBackLoseNoDisk` and `TestAnOlderProgramsMarkIsOldOnceTheFormatHasSwitched`.
