# A cut was taken off the backup's cap

**Found by** an independent test of recoveries, by a model.

**How it showed.** `limit add --less 20%` gave 160 kW under today's cap of 150 kW (`faults/recovery/cut-taken-off-untrusted-cap.sh`).

**Cause.** A share fell back on the cap from before the recovery.

**Fix.** It is refused until a cap is named.

**Tests.** `TestNoCapIsTakenFromBeforeARecovery`.
