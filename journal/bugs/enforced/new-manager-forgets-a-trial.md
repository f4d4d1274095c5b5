# A new manager or agent knew nothing of a trial

**Found by** reading, by a model, and shown in the simulator.

**How it showed.** A stuck device passed the cap when its job went on, if its agent had restarted during a takeover or after `node remove`. The range of a silent one was also free for a moment after a takeover.

**Cause.** Only a manager that had heard of a trial from the agent kept its range and handed it on. The roots made up for any other by setting the range aside, a reading later. That had needed a special case for holds, and another for their ends.

**Fix.** The roster says which nodes are on trial, so every manager knows from the start. The roots' setting aside and its special cases are deleted. The roots tell a removed machine's new agent themselves. A reboot still ends a trial.

**What failed.** At first a silent node with a hold counted twice, in its trial and in the takeover's reserve. The manager now counts once what only such nodes can have.

**Cost.** A device that passes its trial just as its manager dies is tried again. A manager of 0.4.0 keeps no range for a silent node on trial.

**Tests.** `TestATrialKeepsItsReserve`, `TestATrialsRangeIsNotFreeForAMomentAfterATakeover`, `TestATakeoverReservesAHeldNodesTrialOnce`.
