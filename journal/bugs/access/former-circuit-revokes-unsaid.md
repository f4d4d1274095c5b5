# Revoking a former circuit's name ends no key, and does not say so

**Found by** an independent test of revocations, by a model. **Open;** no fix has been tried.

**How it shows.** The name had been revoked after a restore, and the circuit was then added and removed (`former-circuit-revokes-unsaid`).

**Likely cause.** `finishRevocation` leaves a key's record under that name, which passes for a removed node's.
