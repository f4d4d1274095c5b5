# Slow enclaves kept a dip's watts from quick ones

**Found by** the developers, on [drawn machines](../../plateaus.md#wrong-guesses).

**How it showed.** A job that dips filled three enclaves of `bmc`, and a low job on `inband` stayed owed its spare watts (`reuse-beside-slow-enclaves`).

**Cause.** Quick devices anywhere make the promise stricter, but a manager saw only its own enclave, and held the job on a plateau.

**Fix.** An offer has a flag that says whether the machine has quick devices. There are no plateaus then. Managers of 0.4.0 ignore the flag.

**Test:** `TestSlowEnclavesLendTheirDipsToQuickOnes`.
