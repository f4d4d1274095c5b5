# Checking the promises after the lease kernels

Since the [last check](promise-check-keys.md), leasing had moved into two kernels, offers had become patches, and notices had left the main path. Recovery took one command, the format was 3, and
shadow, `job ended` and idle usage were new. So the promises were listed again from the brief and the manual, and checked by a program that shares no code with the product or its auditor.
A model wrote it and gave every verdict and cause below: they are model-labelled. It is not in the repository. It ran on a shared 32-core machine whose load average was 20 to 80 or so.

## Method

Each cluster has a network namespace of its own, 3 or 5 roots, 3 or 4 managers, and 256 to 960 nodes in agents of 32. A cut is a routing rule that drops UDP and TCP, one way or both.
Every request and answer is logged. Every device's file is read every 2 ms or so, and between two looks a node counts at the lower setting, so a reported excess is real.

- **Nine storms** of 80 s (240 s on `bmc`). About 50 clients change caps, circuits, floors, enclaves, named limits and jobs, and read, each call at a random root. A fifth of the caps go through the CLI.
  Meanwhile roots, managers and agents are killed, paused and cut off, and roots come back with kept, old and empty disks. The storms are `ideal`, `inband`, `bmc`, `follow_jobs`, half in shadow, mixed with 541ef50,
  an upgrade from it, and two in which 120 small circuits span all enclaves and are imported, removed and added again.
- **Four aimed runs,** since few of a storm's lowerings bite. Each round fills the machine. Then, within 300 ms, it lowers the cap and a row, sets a floor, moves nodes, and hits the roots, the managers and some agents.
- **Eighteen scripts** for recoveries, bad disks, shadow, held devices, timed limits, `node off` and idle usage.
- **The lab** plays `deaf-managers`, `slow-leader`, `distant-roots`, `three-failures` and `ride-through`. The auditor judges them, and so does an exact sweep of the cap, the leases' lengths and the changes of enclave.

A storm is too light, and fails, without 80 saved changes, 20 enforced limits, 3 lowerings that bite, 25 faults, 3 long cut-offs, 300 reads and 100 jobs.
Two on `bmc` failed so at first. The caps were then drawn lower and that storm made longer. Eleven that hunted the stale count were too light as well, and count for nothing else.

## Promises

Those marked * are of time, and a busy host might have excused them. None needed that.

| promise | how it was checked | result |
|---|---|---|
| Bounds fit the cap, each circuit and each named limit | every change and expiry seen | held |
| A lowering holds within 5 s; a limit by its start, and a fallback by its TTL | the same, counted from the answer; faults just before a start | held |
| "Enforced" is true, and so is `enforced_w` | the devices, from the answer until the next change; held devices through eight faults and moves | held |
| At the floor within 3 s, or 4.6 s without roots | every lease, and every fault that lasted so long | held |
| One enclave at a time | every change of enclave, and the devices after a move | held |
| Saved changes survive, in order; a retry is applied once; a refusal or a 503 changes nothing | the final history and state; an empty, old, rolled-back or damaged disk beside a stale one | held |
| Reads are fresh | caps, circuits, jobs, `job show`, `job ended` and the count in `usage` | held, but for **a stopping leader, below** |
| Each job has one record, with its dates and energy | the devices' integral, to 1% plus `bias`, and two readings more for a short job; a gap needs a stopped agent | held |
| `usage` sums the records and the idle nodes | the records, and the devices | **broken, below** |
| A recovery raises no power, and keeps or names all records | restores with and without `jobs.db`, of format 2, and under a cut; three accepted losses | power held; **records broken, below** |
| An advisory limit is never called enforced; one that was enforced stays so | nodes leave shadow and return, through faults | held |
| Freed watts are reused within 10 s* | the sum of the settings after each run's last raise; the auditor in the lab | held |

Not checked: a real loss of power, several machines, wrong clocks, drift outside the lab's scenarios, ramps, keys and roles, the guard, `withheld_j`, and jobs' energy in a mixed cluster.
A write that lasts under 2 ms can be missed, except in the lab. `reuse` was judged job by job only by the auditor.

## What was found

None of these granted a watt too many.

| found at ad915cd | size | mended in |
|---|---|---|
| After `--accept-loss` on an empty root, jobs that the surviving root had missed were gone, and no answer named the period | 6 of 6 jobs, if the survivor had been down for 15 s or cut off for 90 s | 4528d83 |
| A manager that could send to the roots but not hear them went on reporting its nodes as idle | in 30 s of that, `(total)` grew by 163% of the devices' energy; now 102% | 2f8aa82 |
| No alert fired for a warning's code that the rules did not list, such as an older leader's | a recovery that paged nobody | 579a0b5 |

**Mended in ef64256: a leader that was stopping could leave the newest jobs out of `usage` and `job ended`.** Such a read waits for the last tallies of jobs that have just ended. SIGTERM ended that wait, and the answer could still go out.
It lacked 1 job of 506 at 4528d83, and 8 of 1,052 at 56fc5d3. No record was lost, and the next read was right. Storms that only stop leaders gave 3 such answers in 113 stops, and none in 327 after the mend. A backup waits in the same way, and was not tried.

The first guess was wrong: a deaf leader had just been replaced, but 380 more cuts of that kind gave no stale answer. The second sighting had only a SIGTERM near it, and so, on another look, had the first.

**Open: `(total)` can still be a little high.** In one of those storms, at 81cc68d, its node-seconds passed those that existed, by under 0.5%, though its energy was under the devices'.
Most likely a node counts as idle until its manager hears of its job. That was not looked into.

**Two failures were the check's own.** A cut that named one pair twice was never lifted, and left 192 nodes silent. And `node off` was sent 4 s after the roots' restart, when they believe no silence for 7 s.

## Does the check see anything?

| planted | seen as |
|---|---|
| A build whose successor reserves nothing | 11 excesses after "enforced", and 13 after 5 s |
| A build whose grants outlast the root's term | 2 and 4, and 2 false "enforced" |
| A build whose manager acknowledges what it does not fit | 44 and 54, and 3 false "enforced" |
| In a good record: a lost change, a lost job, a stale read, an early "enforced" of a cap and of a move, 40 W more on a rack's nodes, leases 0.5 s longer, a pause that dropped no node, 4% more energy, no faults | each of the ten |

## Runs

| commit | what ran | result |
|---|---|---|
| ad915cd | each kind of storm and aimed run, the lab, and most scripts | the three faults above |
| 579a0b5 | all but the lab | the first two of them |
| 4528d83 | the same but for two scripts, and eight more storms | those were mended; one stale count |
| 56fc5d3 | everything, in 7 minutes. The 13 storms and aimed runs had about 1,000 faults, 57 of them with an old or empty disk, 25,800 reads, 4,692 jobs and 142 lowerings of the cap that bit | one stale count; all else held |
| 81cc68d | two storms, an aimed run, and four storms that stop leaders | no stale answer; `(total)` a little high once; all else held |
