# Checking every promise again, keys, records and clocks included

The simulator and the auditor share code and assumptions with the product. So the promises were listed afresh from the brief, the contract and the
documents, and checked by a program that uses neither. A model wrote it and gave every verdict and cause below: they are model-labelled. It is not in the
repository. It extends the check of [circuits](promise-check-circuits.md), and ran on 16 cores of a machine whose load average was 50 to 360.

## Tools

- **Clusters started by hand,** each in a network namespace of its own, with 64 to 600 nodes, and one with 9,600. Every request and answer is logged,
  and every device's file is read up to 60 times a second. Bounds, limits in force and energy are worked out from those alone.
- **An exact sweep** of every write and expiry, since sampling can miss a few milliseconds. The lab only plays that run: 960 agent processes on `inband`, with circuits and 14 drawn faults.
- **Roots with wrong wall clocks.** The binary has no such option, and the tests' own shifts only the clock that limits go by. So those roots are the same source,
  built with a `time.Now` that is off by what a file says, and can be stepped while they run.

A run has 77 cases, draws a new seed and takes about six minutes. Whole runs were made at 26635f8 and 00bbed1, before the last two cases were added. At 26635f8 one had about 6,700 saved changes, 8,800 reads checked for freshness, and over 2,000 kills, pauses and cuts.

## Promises

| promise | how it was checked | result |
|---|---|---|
| Settings and bounds fit the cap and each circuit; a lowering takes at most 5 s | every sample of every case, on `ideal`, `inband`, `bmc` and mixed types, but for the seconds after an unannounced power-up and while a device is held; the exact sweep | held |
| At the floor within 3 s; one enclave at a time | every lease; the devices once a move is enforced; 328 changes of enclave in the sweep | held |
| Saved changes survive, reads are fresh, a retry is applied once, refusals are justified | storms with emptied and old disks; nine retries at once as the leader dies | held |
| Freed watts are reused within 10 s | after raises and recoveries; a 4,000-node job's end at 9,600 nodes | held |
| Named limits, loads and ramps | faults just before a start; silent and busy meters; a fault during each rise, on all three devices | held |
| Nodes going off and on | in the storms, and `node off` for agents that still run | held |
| An ended key gets no lease, and a new one does | 80 keys ended while roots, managers and the agent failed; a second machine with the old key; remove and add; a restore; changing all keys | held; **a warning stayed, below** |
| A job's energy is within 1% plus the sensor's bias | over 100 checks a run against the devices, through takeovers, moves, cuts and emptied disks | **broken twice, below** |
| Records outlast every disk, and usage is their sum | each disk lost or damaged in turn, a restore and an accepted loss | held |
| Wrong clocks on a minority start no limit late and end none early, and are named | the leader of 3, and the leader and one more of 5, off by 6 s to 400 days either way, with a root killed; loads' TTLs, a ramp of the cap, tokens' expiry | held |
| Wall clocks matter to nothing else | jobs and new tokens under such a leader | **broken, below** |
| Every recovery procedure | restart, empty, old and damaged disks, a rollback with its mark, a deleted mark, `--without`, `root replace`, a new address, `--accept-loss`, `restore`, `--create` anew, an upgrade from 0.1.0 | held |
| Roles, and revoked tokens | 12 calls for each of the six roles | held |

Not checked: a real loss of power (SIGKILL keeps the page cache), several machines, drifting steady clocks outside the lab's drawn faults, devices whose writes fail,
Slurm, the page, the metrics, summer time, the 35 and 410 days of retention, `withheld_j` and a job's peak, the API's overload at full size, and 250,000 nodes. `reuse` was judged on sums, not job by job.

## What was found

None of these granted a watt too many.

| found | size |
|---|---|
| A job's length was the difference of two readings of the leader's wall clock, and its energy was fitted to that | A leader 5 s fast at the start took 326 of 850 kJ off a 13 s job, and one an hour fast took all, with no gap shown. One an hour slow showed a gap of 3,600 s |
| A new token's expiry was checked against the leader's clock alone | With that a day fast, a token for an hour was refused |
| Every root was killed about a second after a job's end, and the next job had its nodes | All 810 kJ of a 12 s job became a gap, for a cause that the documents did not list |
| An agent came back with its new key while no root ran | It got its lease, but `key_unused` was still shown 20 s and more later, in 3 of 3 scripted tries |
| A job began as two managers died, and ended just after all roots had restarted, with a root paused and a manager cut off | 291 kJ with no gap, where the devices allowed 268 to 275. It was seen once in some 400 jobs, and a script did not repeat it |

| fixed in | what | checked again |
|---|---|---|
| aa6b510 | The first three | The cases of jobs and tokens under wrong clocks held, and so did 9 of 9 power cuts |
| f8b125e | The warning | It ended in 6 of 6 tries |

3a9492e makes a gap of the time that the last one most likely filled with the draw of the job before. That cause is inferred, and shown by a unit test.

A whole run at 7e42a48 gave 101 verdicts, of which 100 held. In the other, one `bmc` job of 96 was throttled for 103.65 s by its record, where the devices allowed 103.4.
The record goes by the estimated want and the check by the true demand, so that is most likely the sensor's lag. The documents now say that it errs high.
A last run, at caeafd0, gave the same: 100 held, and one `bmc` job of 80 was 0.5 s over.

**Two failures were not the product's.** At 9,600 nodes `reuse` failed twice while the check's own reads stalled for 1.5 to 2.2 s; on 14 cores of its own the same binary held.
And the settings once ran 2.6 s ahead of a ramp, where the earlier check allowed 2.5. The documents allow about 6, and so does the check now.

**A wrong guess: that a job is throttled for no longer than it runs.** Time throttled runs from when a node hears of the start to when it hears of the end, as documented.
Nodes that were cut off as a 15 s job ended gave it 21 s. The check now allows for cuts at either end.

## Does the check see anything?

| planted | seen as |
|---|---|
| A device held 1 W over its rack; an answer dated 1.5 s early; 1 W more in the sweep's rows | an excess, each |
| Two clocks of three a minute slow | a limit that starts late |
| A build that calls a key ended before its lease is | 80 of 80 keys above their floors |
| A build whose restore forgets ended keys | a revoked node above its floor |
| Each job's energy moved by 6% either way | wrong in 76 of 83 runs; the others had too wide a span |
| A storm of 4 s | too light: it needs 40 saved changes, 8 caps, 30 faults and 50 samples near a cap |

A case also proves nothing, and fails the run, if its devices were read under 5 times a second (once in 2 s at 9,600 nodes) or never had a lease.

## Tests that had been replaced

| commit | verdict |
|---|---|
| 674bf06, 6b127b4, f2a49a4, f5c6c56, 461f649 | as strict, or stricter |
| 75202a4 | as strict, but for what the next row takes away |
| f2bddd3 | weaker in one respect: its roots bear about 8 s of silence, so the tests of the largest lists no longer see a shorter stall of the leader |
| b67e642 | weaker in two: the bound on a job's mean draw comes from the record under test, and can fall from 95% to 37%; and a `why` whose first answer always lacked readings would pass |

c405e61 tightened those three. A second review found the last still blind to a root that does not wait for readings, so a test of the first preview was added, which fails without that wait.
The bound on a job's mean draw is 95% again. The test of the longest list times only its apply, not the whole turn of the loop.
