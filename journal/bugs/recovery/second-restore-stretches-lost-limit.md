# A second restore stretched a lost limit

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A limit of 120 kW that one restore had ended was shown as in effect until the next, while the machine drew 160 kW (`faults/recovery/second-restore-stretches-lost-limit.sh`).

**Cause.** [An earlier fix](second-restore-shortens-proof.md) put a spell back up to the latest recovery.

**Fix.** At each recovery, a root's file notes the date in its open proofs. The spell ends at the earliest date that any file has.

**Test.** `TestAProofKeepsTheDateOfTheFirstRestoreAfterIt` and `TestALostLimitEndsAtTheFirstOfTwoRecoveries`.
