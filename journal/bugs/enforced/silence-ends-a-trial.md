# Silence ended a trial

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The agents of 16 stuck devices hung while they were on trial. 160 kW was drawn under an enforced 130 kW.

**Cause.** A manager reserved the range only of a node that answered.

**Fix.** It reserves that of a silent node too, until the node answers or leaves the enclave.

**Cost.** A node that dies on trial strands its range until it returns or is switched off. A new manager does not know of a silent node's trial, and a lower registered maximum still shrinks the reserve. Both need the roots to record trials.

**Tests.** `TestASilentNodeOnTrialKeepsItsRangeReserved`; script `silence-ends-a-trial`.
