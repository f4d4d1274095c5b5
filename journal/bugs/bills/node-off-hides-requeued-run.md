# A node that was off hid a requeued job's run

**Found by** an independent test of the fixes to bills, by a model. With no `slurmdbd`, a job had 17 node-seconds for 79, and no gap.

**Cause.** A run that no notice announced [is added](requeued-and-suspended-run-unbilled.md) only if all nodes that it could have had are registered. `hasAll` refused a hostlist that was longer than the count of nodes that are on.

**Fix.** That bound counts the nodes that are off too.

**Test.** `TestANodeThatIsOffHidesNoRequeuedRun`; on real processes `node-off-hides-requeued-run`.
