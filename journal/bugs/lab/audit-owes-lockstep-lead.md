# The auditor took a job's lead for watts that it was owed

**Found by** an independent test of the auditor, by a model.

**How it showed.** A job in lockstep had just what keeps pace with its slowest rack, as the manual says, and the other job had all that it wanted. `lab run` said that `reuse` broke (`audit-owes-lockstep-lead`).

**Cause.** The auditor added the 2% of the range by which such a node may lead to what it is due.

**Fix.** The lead is owed to nobody. What other jobs are owed is as before.

**Test.** `TestTheLeadOfAJobInLockstepIsOwedToNobody`, in which 50 W under the pace still break `reuse`.
