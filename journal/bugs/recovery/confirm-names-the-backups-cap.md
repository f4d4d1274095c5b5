# `confirm` named the backup's cap

**Found by** an independent test of recoveries, by a model.

**How it showed.** With no `--cap` anywhere, the settings jumped to 190 kW, though 120 kW had been saved since the backup (`faults/recovery/confirm-names-the-backups-cap.sh`).

**Cause.** `confirm` fell back on the cap from before the recovery.

**Fix.** It names only a cap that it is given, and otherwise shows that there is none.

**Tests.** `TestNoCapIsTakenFromBeforeARecovery`.
