# Healthy slow devices were named as departing

**Found by** recorded histories under load, and by an independent test of the page, both by models.

**How it showed.** With no fault, while a meter's readings rose for a few seconds, `status` named `bmc` nodes under `devices_departing`, and the page said "over the cap" (`faults/enforced/false-departing.sh`).

**Cause.** An agent timed how long its device had been without the *newest* grant. When each grant is followed by another before its write has landed, a sound device never has the newest.

**Fix.** It times the oldest write that the device still owes. Starting the timer anew at each landing would have been simpler, but would excuse a device whose every write lands many seconds late.

**Test.** `TestADeviceThatIsAlwaysOneGrantBehindIsNotDeparting`, which has both devices.

**Cost.** None.
