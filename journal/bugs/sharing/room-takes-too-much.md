# Room for parallel jobs took too much from other nodes

**Found by** the fault scripts and the simulator's seeds, after [the fix that added room](parallel-job-held-back.md).

**How it showed.** On `inband`, 16 low nodes beside 48 high ones were 5% off what `job check` said, for 1.3 s of every 4 (`job-gets-its-range`). Seeds 295, 4473, 77344 and 77363 broke `reuse`.

**Cause.** Room is counted from a node's highest reading. On quick devices that held all of the sensor's error, which was twice the room itself.
And an enclave's unannounced nodes count as one job. In seeds 77344 and 77363 its busy nodes rose, and steady light ones leapt with them.

**Fix.** Quick devices keep about half of that error as room. A job that waits then rises more slowly, so the room lasts 2 s.
A slow unannounced node stays out of a leap if it is not pinned and draws under half of what the busy ones do.

These are simulated. The held jobs are copies of three scripts' parallel jobs on `inband`, with 15 seeds each. The small job has about 1850 W when there is no room.

| Error kept, as a part of the range | Room lasts | The small job then has | Held jobs that break `reuse` | Their `work_lost_pct` |
|---|---|---|---|---|
| 1.5%, as before | 1.3 s | 1767 W | 0 of 45 | 12.5 |
| 0.7%, chosen | 2 s | 1807 W | 1 | 10.1 |
| 0.5% | 2 s | 1815 W | 4 | 14.3 |
| 0.5%, and a smaller rise counts | 2 s | not measured | 2 | 12.1 |

With 0.5%, seed 115 broke `reuse` too. On `bmc`, 4 of 9 unannounced parallel jobs break it, with the new rule for leaps or without.

**Test:** `TestALargeJobsRoomTakesLittleFromASmallOne` and `TestSeedsThatRoomOnceBroke`.

**Still open.** Probes take 5% from the small job for half a second of each cycle, as they do with no room, so the script can still fail.
Seeds 295 and 4473 pass after any small change of the room, so their causes may remain. In 295 a rest ends a few watts above what is allowed, and in 4473 a sluggish node passes for idle for 6 s.

Of 16 runs of the script, spread over the cycle on a busy machine, 4 passed. Three failed against `job check`, and nine at the last step, where the small job was at its floors.
The large job's rise most likely earns it a leap there. Ignoring what rises in the first 0.3 s of a try passed that step in 3 runs of 3.
It was dropped, since 3 of the 45 held jobs then broke `reuse`, and jobs that step from 1.5 to 1.8 kW still did. Seed 1062 passed before the fix and fails now; it has not been traced.

Since [the redesign](room-for-jobs-that-do-not-wait.md), no run has been seen to fail at the last step. Two runs of five still failed against `job check`, by 4 and 5%, which is what the large job's probes take.
Closing the room once every node had had a free reading changed nothing, since the sensors' error always pins some of 48 nodes. [Seed 1062 had another cause](lowered-share-caps-node.md).
