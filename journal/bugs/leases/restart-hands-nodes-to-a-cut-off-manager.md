# A manager that was restarted left its nodes to one that could not reach them

**Found by** an independent test of the fixes to takeovers, by a model, which suspected it. The simulator shows the handover; no script shows a lost lease. It was a regression from the fix of `takeover-on-slow-storage-drops-nodes`, and was never released.

**Cause.** A retiring manager's enclaves went to the best candidate, however bad. That is right for a dead manager, but one that restarts is back sooner.

**Fix.** A manager that is known to miss nodes is no heir. With no heir, the manager ends at once, as in 0.6.0.

**Cost.** None. A manager that is cut off, and has not yet been surveyed, is still chosen.

**Test.** `TestAManagerThatIsStoppedLeavesNothingToOneThatMissesTheNodes`.
