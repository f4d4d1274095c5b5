# A second restore stretches a lost limit

**Found by** an independent test of the fixes to bills, by a model. `limit show` had it in effect until the second restore.

**Cause.** An open proof is cut at the latest recovery, and not at the first after its epoch.

**Left open.** No fix was tried.

**Test.** `second-restore-stretches-lost-limit` fails.
