# A restarted agent quarantined a sound device that settles slowly

**Found by** a review of changed tests, by a model. A test had been given a faulty device so that it would pass.

**How it showed.** A node was registered with a longer `settle` than its device reports. Its agent restarted just after a cut, and quarantined it.

**Cause.** Until a manager called, the agent judged readings by the device's own figure.

**Fix.** Until then it allows for the longest `settle` that a device with a timer can have.

**Cost.** An agent that no manager calls finds an overdraw up to 2 s later, just after its start.

**Tests.** `TestARestartedAgentClaimsNothingBeforeTheRegisteredSettle`, with sound devices again.
