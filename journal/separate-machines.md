# Separate machines

**Problem.** Loopback has no delay, no packet size limit, one clock and no power cuts. Every figure so far came from it.

## Set-up

21 virtual machines (AMD EPYC, MTU 1,500): five of 2 cores with one root each, and sixteen of 4 cores with 600 nodes in 60
processes and one or two managers each. Traffic went through tunnels that use the machines' own cores. That is slower than a real
network, and processors may differ twofold between machines. Root data was on a disk that loses unsynced writes in a power cut; the
record was not.

*Loaded* is `halcyon-day` with 64 to 71 requests, 0.3 to 2 s apart: caps from 19 to 25 MW, floors of up to 400 nodes, and moves.

| Run | Faults |
|---|---|
| loss | 2 ms round trips and 1% loss each way, everywhere. Not listed as a fault |
| partitions | Loaded. Eight, of 3 to 7 s: two pairs of roots, half of everything, four one-way, and the roots split three ways |
| pauses | Loaded. Wall clocks stepped an hour, alternately back and forward, then restored. Four machines paused for 6 s and four for 3 s, one for 1.5 s, each root, and all roots for 6 s |
| power | Loaded. Power cuts on two roots, on two others, on the fifth, on all for 2 s, and on all for 8 s, which came back with wall clocks two hours apart |
| disks | Loaded. Each root in turn at 20 operations a second (about 450 ms a sync), then all at 200, then all at 20 for 15 s. Not listed as a fault |
| replaced | `lab generate --nodes 9600 --faults 0 --duration 180s --operators 12 --moves 6 --seed 2`, with five roots. The leader's machine was destroyed and an empty one started 37 s later. Then two other roots lost power for 21 s, so every commit needed the new one. The second run also cut all roots' power for 2 s |
| narrow | Loaded. One machine held to 8 Mbit/s for 20 s, then four to 5 Mbit/s for 25 s |

## Every run

CPU is the percentage of a machine's cores, measured from outside over about 30 s, tunnels included: the median machine and the busiest.

| Run | Commit | Audit | `misplaced_pct` | `start_ms` p50, p99 | `lower_ms` max | `floor_drops` | `clock_error_us` | CPU |
|---|---|---|---|---|---|---|---|---|
| healthy | 2e41e86 | passed | 0.36 | 30, 70 | | 0 | 2,299 | 28, 61 |
| | a5ac48e | passed | 0.35 | 30, 70 | | 0 | 2,098 | |
| | d9e7e3b | passed | 0.36 | 30, 70 | | 0 | 2,227 | 34, 68 |
| loss | 2e41e86 | passed | 0.40 | 30, 340 | | 0 | 3,287 | 26, 49 |
| | 3f76343 | passed | 0.40 | 40, 100 | | 0 | 3,124 | 36, 73 |
| partitions | c36ce11 | passed | 3.64 | 40, 5,150 | 104 | 16,063 | 2,556 | 36, 75 |
| | a54a883 | passed | 3.41 | 30, 5,100 | 290 | 16,742 | 2,241 | 34, 51 |
| pauses | c36ce11 | passed | 2.25 | 30, 4,240 | 20 | 11,402 | 2,453 | 37, 50 |
| | a54a883 | passed | 1.92 | 30, 4,020 | 1,659 | 10,837 | 2,330 | 30, 50 |
| power | 9d33602 | passed | 3.45 | 30, 3,580 | 1,838 | 8,804 | 1,907 | 30, 45 |
| | 91510f5 | passed | 3.14 | 30, 3,550 | 3,391 | 8,815 | 2,952 | 29, 44 |
| disks | 9d33602 | passed | 1.42 | 40, 1,480 | 769 | 0 | 2,362 | 27, 53 |
| | aa1a686 | passed | 1.11 | 30, 1,850 | 1,930 | 0 | 2,039 | 29, 56 |
| replaced | 4c1f477 | passed | 0.32 | 23, 291 | 50 | 0 | 2,300 | 29, 54 |
| | d9e7e3b | passed | 0.33 | 24, 291 | 32 | 0 | 3,578 | 34, 49 |
| narrow | a5ac48e | **`reuse` broke** | 1.34 | 30, 4,660 | 176 | 1,226 | 2,204 | 33, 67 |
| `huge-day` | 4c1f477 | passed | 1.17 | 50, 830 | | 98 | 2,594 | 64, 95 |
| | 99b1467 | passed | 0.94 | 40, 280 | | 0 | 1,985 | 57, 75 |
| | a54a883 | passed | 0.99 | 50, 300 | | 0 | 2,315 | 65, 98 |
| | a54a883, roots profiled | passed | 0.93 | 40, 320 | | 0 | 2,349 | |

By their own count in the last healthy run, the leader used 0.24 cores, the managers 1.8 and the agents 4.0. Seen from outside, the
leader's machine used 1.4. In the loaded runs a request was saved in 6 to 10 ms at the median.

An empty root was trusted 0.3 s after it started. After
a cut of all roots' power, one led within a second of the last one's return, and the 2 s cut dropped no node in the replaced run. With
every disk at 450 ms a sync the leader stayed and no lease ran out, but a floor change took up to 4.7 s from sending to done.

## What broke

**Jobs that one list starts were one job (4c1f477).** In the first partition run, two seconds without a relevant fault each lost
about 20 times the usual energy. They were the seconds in which the largest job's draw fell. We blamed real delay for upsetting the guess
that a job swings together, but the simulator with 1 to 4 ms of delay scored 0.42 on the same load. The rows then showed nodes of two
different jobs cut to the same 1,649 W. A manager knew a job by the revision that started it, and since 9c92371 the lab announced
all first jobs in one entry, as Slurm's hook does; the simulator did not. Changes of setting fell from 119,000 a second to 68,000.
It had nothing to do with separate machines. The first runs of partitions, pauses, power and disks have this bug.

**A lost raise waited for the next renewal (3f76343).** Cuts were resent until acknowledged, and raises not at all; a throttled node
has no news to report. A raise of 300 W or more now goes again after 40 ms unless a report has shown it. In the simulator at 1% loss,
`start_ms` p99 fell from 410 to 90 for 0.5% more grants. Asking for an acknowledgement was not built: it adds a report to every
such raise, at the moment when a manager is busiest.

**Retries fed a saturated network (99b1467).** The first `huge-day` dropped 98 nodes of one enclave with no fault. On the machines with
two managers, reports arrived over a second late in a swing, so each grant carried a shorter lease, down to 1.2 s. Managers lost
their enclaves, which loaded the next ones. Their sockets hardly overflowed, so the queue was probably in the tunnel, which was near a
full core. After [the back-off](overload.md), three runs dropped none.

## Still weak

- **A leader on two cores can be voted out at 100,000 nodes.** Commits stopped for 170 to 370 ms, twice in one run and once in another,
  and two runs also had an election as they started. We suspect its snapshot, which allocated 110 MB. Cutting that to 41 MB
  (cb4b743) did not end it: one of the two later runs still had an election. In the other, the leader's garbage collections took up
  to 147 ms. The cause is not proved. No lease ran out, and those seconds scored like the others.
- **A link that is too narrow drops nodes.** At 5 Mbit/s for 600 nodes and a manager, 1,226 leases ran out, and jobs stayed under
  their ideal for over 10 s (6 violations). The four safety promises held, and the run passes once the limits are listed as a `degrade`, but no
  attempt was made to fit renewals into such a link.
- The machine that keeps the run's time was stepped, and was on the large side of each partition. It was never paused or cut alone.
