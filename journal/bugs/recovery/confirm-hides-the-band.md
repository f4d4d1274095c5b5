# `confirm` left out a ramp's band and a limit's circuit

**Found by** an independent test of recoveries, by a model.

**How it showed.** An admin was asked to trust a band of 80 kW unseen (`faults/recovery/confirm-hides-the-band.sh`), and a rack's limit looked like the machine's (`faults/recovery/confirm-shows-circuits-limit-as-machines.sh`).

**Cause.** `confirm` printed a choice of fields that was made before those two existed.

**Fix.** It prints both, in the words of `status`.

**Tests.** `TestConfirmShowsALimitsCircuitAndTheBand`.
