# A restore ended a limit when the roots had stopped

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A period of 26 s, with 16 s unmeasured, came back as 10 s with none unmeasured (`faults/recovery/second-restore-shortens-proof.sh`).

**Cause.** A proof's spell was cut to what had been measured.

**Fix.** It keeps its planned end, and is put back up to that or the recovery.

**Cost.** A limit that was removed in the last 30 s before a crash can show as in effect, and unmeasured, until the recovery.

**Test.** `TestALimitThatWasInEffectWhenTheRootsStoppedLastsThroughTheOutage`.
