# Silence ended a trial

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The agents of 16 stuck devices hung while they were on trial. 160 kW was drawn under an enforced 130 kW.

**Cause.** A manager reserved the range only of a node that answered.

**Fix.** It reserves that of a silent node too, until the node answers or leaves the enclave.

**Cost.** A node that dies on trial strands its range until it returns or is switched off. The roots ask for its enclave's readings once a second meanwhile.

**What that missed.** A new manager knew nothing of a silent node's trial, and a lower registered maximum shrank the reserve (`HOW=max`). Format 5 now records trials. The roots set aside what the manager cannot know of: the part above the registered maximum, or all of the range if its readings show no trial. That takes up to a second after a takeover.
Setting all of it aside in every trial was rejected on reading: the trial's own eighth would count twice, and a tight circuit would never have room for it.

**Tests.** `TestASilentNodeOnTrialKeepsItsRangeReserved`, `TestATrialKeepsItsReserve`, `TestATrialThatIsPassedLeavesTheRecord`; script `silence-ends-a-trial`.
