# An enclave's shares could pass its budget by a few watts

**Found by** `TestNestedPoolsAgainstAPlainFill` with fresh random cases, about one in 6,000.

**How it showed.** A pool took 59 W of 57 W. The ledger refuses such a raise, so no cap was at risk, but a node waited for watts that did not exist.

**Cause.** A circuit's pool changed its steps after the pool around it had found its level with the old ones.

**Fix.** A change of steps has the pools around it find their levels again. Doing so only when steps are aligned was not enough: they also change when the alignment ends.

**Test.** `TestAnEnclaveKeepsToItsBudgetWhenACircuitsStepsChange`. 30,000 random cases of the first test then passed.
