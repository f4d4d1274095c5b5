# The steps of a restore failed on a new machine

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** On a machine that had never run a root, `restore` could not make `/var/lib/wattlease`, and the other roots waited for it.

**Cause.** Only the steps for a new cluster made that directory, and gave the keys to the user `wattlease`.

**Fix.** The steps of a restore, and those from three roots to five, now do both.

**Test.** `faults/recovery/restore-on-new-machine.sh`.
