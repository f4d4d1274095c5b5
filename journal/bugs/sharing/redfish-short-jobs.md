# On `redfish`, a stream of short jobs gave up its unused watts late

A low job was owed over 4% of the cap for over 10 s, in 4 of 6 simulated runs. It was found by a study of why `reuse` breaks, by a model.

**Cause.** A job had to be read for 6 s before it was cut, and these end sooner. One that started close to its need looked hungry, since its sensors' bias hides a small margin. The low job spent its writes on the guesses that followed.

**Fix.** An enclave learns whether its jobs are alike. A new one that reads like those, and is not pinned on all its nodes, is known from its first reading.

**Test.** `TestAStreamOfShortLightJobsGivesUpItsUnusedWatts`, and `redfish-short-jobs-keep-unused-watts`.

**What is left.** Two of eight runs still break `reuse`. The script has the first three, which hold.
