# An ended enclave's last seconds were booked on its namesake's circuits

**Found by** an independent test of the core, by a model (`reused-enclave-name-spoils-proof`). An idle rack was said to have drawn 237 kW under a limit of 100.

**Cause.** Sums were keyed by an enclave's name and a part's number, which begins again in a new enclave, and were given to circuits by the later state.

**Fix.** A sum names its manager's fence. The leader notes every enclave that had the name, and an ended one keeps its last fence, so each sum finds its own. Numbering parts across enclaves lost, since it needs a new format and leaves two whole enclaves under one key.

**Test.** `TestAnEnclavesLastSecondsAreNotBookedOnItsNamesake`.
