# Tries and leaps outlasted the evidence for them

**Found by** independent tests of [room](room-for-jobs-that-do-not-wait.md), by a model, and then by a benchmark of drawn workloads.

**How it showed.** Jobs that keep `reuse` with 0.4.0's estimator broke it with no fault, such as those of `unannounced-stairs-leap-in-full` and `exact-sensors-cannot-afford-room`.
Of 600 drawn workloads, room mended 27 and broke 87. Turning its parts off in turn put 37 of those down to leaps, 22 to tries, 14 to the hold at a start, and 10 to the least room.

**Cause and fix.** Nobody waits unless some node is pinned, which is to draw its whole setting. Room hardly used that.

| Cause | Fix |
|---|---|
| A try or leap ran its time though no node was pinned | It ends at once if the job is all in the enclave. Otherwise a slow leap ends after 2.3 s with no pinned node and no rise |
| A job that had just reached its demand, or that the sharing had cut, looked tight and leapt | A slow job must be pinned and still rising |
| Hinted and unannounced jobs leapt in full on less evidence, and a hinted job's noise counted as a rise | On slow devices they are judged like other jobs, apart from hinted ones of under four nodes |
| Quick devices have their least room for 2 s in 4, which is just the promise's 10 s in 20. Exact sensors have no allowance to cover it | They have it for 1.6 s. For all quick devices, that broke 20 other runs and not 16 |
| Between its times of room, the enclaves of a quick parallel job were each cut to their waits, and it slid to its floors | A job whose draws fall together is held while a node is pinned |
| The search for hidden peaks took a leap's effects, or the end of a burst, for peaks | It stops for a leap, and a fall counts only if the bounds fell too and no rise came just before |
| A throttled quick job that dips out of step kept its watts through each dip. That looked like waiting, and its shares were made unequal | A quick job that the sharing holds well under its forecasts gets no room |
| One pinned unannounced node marked all the others as waiting, for good | Only an announced job earns that mark |
| A light job kept its first height for 5.6 s | 4.5 s, or until every node leaves 4% unused |
| Where watts are scarce, a noisy slow job's highest draws rose with each probe, and earned it tries (`margins-starve-a-small-job`) | As on quick devices, a rise must pass half the job's scatter |
| A parallel job of up to four slow nodes never looked tight, since its forecasts raise the nodes by turns | It leaps if it has clearly risen and a node stays pinned |

| Also tried | Outcome |
|---|---|
| An account of each job's unused watts, with no leap after 3 s of them | By itself, 79 of 89 broken runs were left. Beside the fixes it mended 2 and starved a job across halls. Most waste comes after a leap has been decided |
| No leap of any size for 20 s after one in vain | 88 of 89 left |
| A leap only to the level at which the job last had watts to spare | 38 of 39 left |
| No hold for a start that draws over 20% of its range, or that follows a short job | It broke 3 of 3 parallel starts |
| Keeping a quick job's leap through deep falls | 0.3% less work lost, and one more run broke |
| Tries and that last leap for unhinted pairs in a crowded enclave (`unhinted-pairs-stay-slow`) | Some of 32 parallel pairs still broke `reuse` in 7 runs of 8, and pairs that climb now broke it in 3 |
| 5 to 20% more for the pinned node of a pair | Parallel pairs still broke 5 or 6 runs of 6, and pairs that climb broke 1 to 5 |

**Test:** `TestJobsThatDoNotWaitKeepNoRoomFromOthers` and `TestSmallUnhintedJobsGetTheirWattsInACrowdedEnclave`.

## Figures

These are simulated, on seeds that no tuning had used. The first row has 4 seeds each of 26 fixed shapes, which were used for tuning, and the second row's workloads.
Each cell has the runs that break `reuse`, `misplaced_pct` and `work_lost_pct`.

| | 0.4.0's estimator | Before | Now |
|---|---|---|---|
| All 204 runs | 66; 5.11; 15.2 | 53; 4.37; 6.2 | 31; 4.15; 5.8 |
| 100 drawn workloads, plain and parallel | 18; 3.57; 5.8 | 33; 4.22; 4.3 | 25; 3.90; 4.3 |

## Still open

- Drawn workloads still break `reuse` more often than with 0.4.0's estimator, mostly plain jobs on slow devices.
- In seven runs on real processes, over two builds near this one, `exact-sensors-cannot-afford-room` passed 5, `short-jobs-that-step-down-keep-room` 6 and `job-gets-its-range` 3.
- In the simulator, 1 of 20 runs of `small-bursts-hold-start-height` breaks it, as do 2 of 16 wide quick jobs and 3 of 20 unannounced slow starts.
- The caution costs parallel jobs on `bmc`. About 1 in 20 of those that rise now breaks `reuse`, and so does about 1 in 20 runs of plain unannounced starts. Neither was seen before.
- For `lone-rise-on-a-noisy-sensor`, probing after 3 s and not 4 passed all of the script's 300 seeds. It failed 14 of 700 others, against 15, so it was not kept. A larger probe failed 66.
