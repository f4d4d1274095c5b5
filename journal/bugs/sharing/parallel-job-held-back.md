# A parallel job ran at half speed while a low job had its watts

**Found by** an independent test of reuse, by a model.

**How it showed.** With no fault, a steady high-priority job stayed near half its demand for minutes, or at its floors (`steady-parallel-job-held-at-half`, `parallel-job-misses-freed-watts`, `wide-parallel-job-held-at-half`, `parallel-job-stalls-at-floor`).
After a rise it waited up to 52 s, or for good if nobody had announced it (`parallel-job-keeps-setup-watts`, `parallel-job-stays-slow-after-limit`, `unannounced-parallel-job-stays-slow`).
Jobs that do not wait climbed too slowly as well (`serial-start-delays-watts`, `reuse-after-a-slow-rise`).

**Cause.** Nodes that wait for the slowest draw what it draws, which reads as their demand. Only a raise of all at once shows more. Each manager raised its own nodes, and only if one of those was pinned.

**Fix.** `estimate/room.go` overrides every forecast. All of a job's nodes get a little room above their draws. If they held each other back, the draws rise in every enclave and hall at once, so the job itself carries the news.
Each manager then gives more, and if the draws follow that too, a quarter or half of the range. The plateau's tries and the lift of a job that may have risen are deleted.

| Tried first | Outcome, in the simulator |
|---|---|
| Room of four times the last rise, with no stages | It freed the jobs, but demand that rose by itself kept the room open: 12 of 88 shapes broke `reuse` |
| The same, withdrawn once it went unused | Enclaves gave up in turn, each while another lagged: 11 of 60 parallel jobs on `bmc` broke it |
| Room at all times on all slow devices | It starved small jobs on quick devices, and jobs that live on the last watts. There it is now given only at times |
| A leap only to the job's highest recent level | A job that a rack had held back stopped half way |
| On quick devices, taking any reading 8% low for a fall | One wait removed the room, and the job slid to half its watts in 8 s |

A relay of "this job is rising" by the root was not built, since it would not cross halls.

**Test:** `TestAJobWhoseNodesWaitGetsItsWatts` and `TestASlowJobIsFollowedThroughASteepRise`.
