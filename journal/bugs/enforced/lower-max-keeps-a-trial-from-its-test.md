# A trial's own reserve left no room for its test

**Found by** an independent test of the real programs, by a model. No release had it.

**How it showed.** Sixteen busy nodes with a lower registered maximum were mended. They stayed at their floors, and their circuit was not in force.

**Cause.** The roots set aside the range above that maximum, which took all of the circuit's headroom.

**Fix.** While no device under a limit is overdrawn, what is set aside no longer takes the ranges that managers keep for trials. A hall's base is left as it was, since its site counts on what is set aside within it.

**Cost.** If only some of those devices pass, their watts are shared for up to a second before the roots take them back for the rest.

**Test.** `TestWhatIsSetAsideForATrialLeavesRoomForItsTest`; script `lower-max-keeps-a-trial-from-its-test`.
