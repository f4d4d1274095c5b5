# Enclaves of dead nodes used up the takeovers

**Found by** an independent test of [rationed takeovers](../../quick-takeovers.md), by a model. It was a regression from those, and was never released.

**How it showed.** On busy cores two of four managers died, and most of their enclaves had only dead nodes. The healthy enclaves got successors after 2.8 s, and all their nodes fell (`dark-enclaves-use-up-the-takeovers`).

**Cause.** A takeover holds its place in the ration until a node answers, or for 1.5 s. Nothing bounded how long the other enclaves waited. A lone survivor of five managers was too slow in the same way.

**Fix.** An enclave whose nodes were all silent takes no place. No enclave waits once its manager has been silent for 1.2 s, or has not been heard for 0.9 s by a new leader.

**Cost.** A manager that is only late loses all its enclaves after 1.2 s of silence, as before the ration.

**Tests.** `TestOnBusyCoresEnclavesOfDeadNodesHoldUpNoTakeover` and `TestOnBusyCoresOneManagerStillRescuesFourThatAreLost`.
