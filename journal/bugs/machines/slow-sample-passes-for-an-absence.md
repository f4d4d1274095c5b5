# A BMC with a `sample` of over 30 s passed for silent

**Found by** a reading of the code, by a model.

**Seen.** In simulated time, its node fell silent whenever its driver woke between two samples.

**Cause.** Absence went by the time since the last answer alone.

**Fix.** The last read must also have failed.

**Tests.** `TestASlowSensorIsNoAbsence`.
