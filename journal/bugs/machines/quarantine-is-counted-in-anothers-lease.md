# A quarantine was counted in another enclave's lease

**Found by** an independent test of real machines, by a model.

**How it showed.** The only manager died. A cap with no room for 30 kW of quarantined ranges was called enforced.

**Cause.** The reserve was taken to be inside whatever all enclaves held. Its own enclave's lease had lapsed, and another's nodes kept their settings.

**Fix.** A reserve counts inside a lease only while its own manager's [confirmation](../../confirmed-reserves.md) stands, and its own line holds that much. A site counts each hall's against that hall's loan.

**Cost.** A field of format 7.

**Tests.** `TestAQuarantinesReserveIsNotCountedInAnotherEnclavesLease`; script `quarantine-is-counted-in-anothers-lease`.
