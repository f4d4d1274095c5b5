# A user had two rows in `usage`

**Found by** an independent test of bills, by a model. A job whose notices were lost went to `ana`, and the others to `Ana`.

**Cause.** `sacct` prints names in lower case.

**Fix.** The connector takes the name from the job's line in `squeue`. If that has forgotten the job, it asks the directory with `id`.

**Test.** `TestAUserKeepsTheCapitalsThatSacctDrops`; on real processes `lost-notices-split-a-user`.
