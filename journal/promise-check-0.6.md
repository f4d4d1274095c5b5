# The promises of 0.6.0, checked against a record

A model that wrote none of the code listed the promises of the brief and the manual. It then ran the real program as separate processes under load and faults,
recorded what clients sent and got back and what every device was set to, and held that record to each promise. The program that does this, `promisecheck`, shares no code with the product, and is not in this repository.

There were 91 runs, with 9,165 faults and 334,376 calls. They showed four new bugs and a known one, which are fixed, and two wrong answers that are open.
Apart from those, none passed a cap, a circuit's limit or a meter's, kept a node above its floor too long, or lost or reordered a change.
**Only 8 runs were of the final program, 297b7e59,** on a host so busy that they say little of `reuse` or bills. None of those had 9,600 nodes.

## What was found

| Finding | Seen in | Outcome |
|---|---|---|
| [Raises borrowed a quarantine's reserve](bugs/enforced/raises-borrow-a-quarantines-reserve.md). With the stuck devices at their highest settings, the settings came to 154.7 kW under an enforced 140 kW. 0.5.0 does the same | `quarantine` 20104, as four excesses of 20 ms, each beside a job's notice or a move | Fixed, with a script. That seed then passed |
| A hall's higher load was called enforced in 40 ms, before its site had cut for it. The site was up to 1.8% over for 0.1 s | `halls` 20121, 20122, 20124 | Fixed. Seed 20121 then passed |
| [A hall's load that does not fit above the bases](bugs/halls/hall-load-passes-the-site-cap.md) kept the site 1% over for seconds. That was already known | `halls` 20125 | Fixed. That seed then passed |
| Sound BMCs were quarantined, again and again, if they settled in up to 5.5 s and their readings were up to 2 s old. Both are within the data sheet. The cap held, but a lowering was not called enforced in 70 s, and writes rose from 6 a minute to 10 | `bmcs-calm` 20102, twice | Fixed. That seed then passed, with 6.1 writes a minute |
| After a crash and a restore, a part of a requeued job's first run is booked on the nodes of its second. It had no energy, and the same number of nodes | `books-restore` 20215 | Fixed, with a unit test. That seed did not show it again, but a seed does not fix the timing |
| `limit show` said that a circuit's limit was met at its start, while the draw was at least 5.7% above it. The host was starved, and 97% of that period is unmeasured | `ops-full-holds` 9156, on fd57fb75 | **Open, and not traced.** Pausing agents or a manager at 256 nodes did not show it |
| After a restore, a corrected run of 2 s had a peak of 365 kW under one leader, and of 351 kW under a later one. Its energy was the same | `books-restore` 20215, on 297b7e59 | **Open, and not traced** |

A first script for the quarantine paused the nodes that had to pay, and showed nothing. Slow writes in their place showed it every time.

## The promises

The list of the last check has 246 promises in 15 groups, and still applies. This version adds the second table.

| Promise | How it was checked |
|---|---|
| The settings and the bounds fit the cap, each circuit and each named limit at every instant | Every device is read every few milliseconds, or less often on a busy host. At 480 nodes the snapshots are atomic. Elsewhere a sum is a lower bound, so a shorter excess can pass |
| A node that is cut off is at its floor within 3 s, even if paused | `cutoff`, `chaos*`, `ops*`: each way of cutting off, and the length of every lease |
| A saved change survives; requests are linearizable; a retry is applied once; a change under the floors is refused | A sequential model of every answer, read and entry of the history, through kills, power cuts, and empty, old and damaged disks |
| A lowering fits within 5 s, and holds once it is called enforced | Each lowering, against the devices |
| One enclave at a time | Each move, against the devices |
| Freed watts are reused within 10 s | `reuse*`, and a calm at the end of `chaos*` and `ops*`. That is far less than the auditor's check of whole days |
| Floors, ranges, holds, ramps, fallbacks, keys, tokens, backups, and changes of the roots | `ops*`, `chaos-site` |
| A job pays within 1% for what it drew, only for when it ran, and never twice; `usage`, `power`, searches and `limit show` agree | `books*` play a scheduler with suspensions, requeues and lost notices, through restores and an upgrade |

| New promise | How it was checked |
|---|---|
| Four or six roots go on after a power cut with one dead, and lose nothing if another is rolled back | A new fault in every case with an even number. In `outages*` the last change is on a bare majority that has both of those |
| The settings are then back at 99% within 5 s | `outages`; see below |
| Slow and full disks cost no lease and no change | `outages*`, with syncs of 10 s; `ops-disks` and `books-disks`, with elections and takeovers on full disks |
| No second's mean at the meter, or at a circuit's, is above its limit | `feed*` serve the checker's own Modbus meters: 1 to 3 s late, up to 1% off, and by turns silent, frozen, zero, halved or no number. Other loads rise as fast as the file allows, and two readers are killed, paused and cut off |
| A circuit that loses a feed fits the other within 6 s | The same. It gets 5 s more while a reader is down, and under every fault at once |
| Nodes behind BMCs keep the cap, fit a lowering in 5 s, and get about 6 writes a minute | `bmcs*` serve the checker's own Redfish BMCs, which go silent, and forget, refuse or delay writes. Under faults a lowering need hold only once it is called enforced. The writes are only printed |
| A BMC that ignores or loses its limit is named, and the others make room in 30 s | `bmcs-stuck` |
| A quarantined device counts at its highest setting until it is cleared; `node test` tells stuck from sound | `quarantine*`: the stuck devices are idle, through elections, takeovers, moves and restarts of their agent |
| A site counts its halls' loads; `hall minimum` comes before priorities, and is lent while unused; a hall that keeps, keeps its loan | `halls*`: a site and three halls, with cuts between the levels |
| Nothing follows `restore --rehearse` | `rehearse`: on the true roots' own addresses, with a higher cap, while a manager and an agent restart |
| `job clear` bills no time after a job's end | `rehearse`, with `jobs.db` kept and not |
| Jobs on one node divide its energy by GPUs, or else CPUs | `shares*`: each bill against the job's part of the devices' draw, while roots and managers fail |
| A cluster that is mixed with 0.5.0 keeps all of that, and an upgrade loses no lease | `ops-mixed`, `books-mixed`, `upgrade-half`, `books-upgrade` |

**Not checked.** Real hardware, the guard, real Slurm, Kubernetes, sign-in, the page, monitoring, the lab, `plan`, `import`, the packages, and most of security.
Meters over SNMP or Prometheus, a site's meter, and meters that do not include the nodes. Redfish's sessions, TLS, other kinds of limit, bills, `device adopt` and retiring.
Shares through a restore or a resize, the end of a month, wrong clocks, and anything that takes an hour. Halls that join, leave, are restored or run 0.5.0. The device `gpu`, `why`, previews, and how much work the controller loses.

## What changed in the checker

| Change | Why |
|---|---|
| A minority of an even number of roots is under half | Four and six are new |
| The runs that `usage` is held to leave out `unwitnessed_s` | The manual now says so. The first version also took it off a run whose guessed end came before it |
| Of two jobs of one priority on a node, one must outrank the other only if it is newer by both its notice and its date | The manual does not say which counts. This is looser; that no energy is counted twice is checked as before |
| A bill's gap is printed with how long its agent waited for a CPU | To trace it. That excuses nothing |
| Other loads may rise by 6 to 8% of the limit, and not only by 2% | A control, whose file understates the rise twentyfold, passed at first, since the margin for errors hid it. Now it fails, as it must |
| The period that a restore lost may begin when the backup ended | One backup took 7 s |
| A share may be one look off | A job with no GPU had its nodes alone for about 1 ms, and rightly paid 16 J |

The checker spoiled five runs. Three had a change refused while BMCs were still starting, `halls` 20125 had its files deleted near its end, and `feed` 20208 got a hangup from its shell.
The control fails only at a circuit's meter. With large rises the building's load is mostly at `other_most`, so the runs with small ones test its margin better.

## The host

Other work kept 32 cores at a load of 90 to 780, and the checker's processes often waited seconds for a CPU. That cannot excuse an excess or a lost change, but it does cost leases, and leaves gaps in bills.
So findings of those two kinds say little here. They are listed below, and every run is in the last table.

| Finding | Runs | What is known |
|---|---|---|
| Gaps in bills, of 0.3 to 6 s | `ops-calm` 20001, `books` 20012 and 9105, `books-restore` 20016, `shares-full` 20171, `ops-full` 20172, `ops-full-holds` 9156 | Wherever the wait was looked up, the agent had waited for a CPU, mostly for longer than the gap. The first, second and fourth of these runs did not record it. The last check's gaps in seed 9156 were probably the same |
| Leases ran out while disks were full or slow | `outages` 20041 and 20163, `ops-disks` 20203 | The checker itself was stalled for seconds. In `outages` 20161 no lease ran out |
| Watts stayed unused in a calm | `ops-full` 20172 (0.6% of the cap), `ops-full-holds` 9156 (14%), `chaos` 20331 (7%), `halls` 20313 (0.7%) | The first was starved through its calm, and the others ran at a load of 400 to 700. None is traced further |
| Lowerings had no outcome at the end | `ops-full-holds` 9156 | They waited for two released devices that were still called departing, while hundreds of healthy nodes were silent. Not traced further |
| Healthy nodes were still silent long after the last fault | `ops-holds` 20332 | A manager waited up to 11 s at a time for a CPU |
| Seven bills were off, one with no gap by 7.4% | `chaos-site` 20333, on 297b7e59 | **Not traced.** The checker was stalled for up to 2.4 s, and this case takes a trace to begin when it is handed over, so its own figure may be the wrong one |

### After a power cut, at 9,600 nodes

These are the seconds from the roots' start until the settings stayed at 99% of the cap. No run needed an operator, or lost a change.

| Roots | Devices | Seed | One dead | The leader dead, and a follower rolled back | The reverse | Host |
|---|---|---|---|---|---|---|
| 4 | `ideal` | 20161 | 3.7 | 4.8 | **5.3** | busy |
| 6 | `inband` | 20166 | 2.9 | 4.7 | 3.8 | busy |
| 6, `keep` | `ideal` | 20164 | never under | never under | never under | busy |
| 4 | `ideal` | 20041 | **21.8** | **9.8** | **22.6** | starved |
| 6 | `inband` | 20163 | **35.7** | **9.2** | **32.7** | starved |

So the target of 5 s was met in five of six tries on a busy host, and in none on a starved one. No run had an idle host, and none of these is of the final program.

## The runs

A number in brackets is that of the roots, where it was set. `-full` and `outages*` have 9,600 nodes, and the others 384 to 512. `outages*` played only the power cuts and the disks.
Eight more runs of the final program could not start or were cut short, because the host's disk stalled. The later ones kept their roots' data in memory. Of those, `ops-full` 20301 did not end in its time, and the last three were stopped.

| Commit | No finding | Some finding, as above |
|---|---|---|
| f7e26792 | `books` 20033 (4), `chaos-roots` 20030 (4), `ops` 20031 (4), `books-restore` 20143 (6), `chaos-roots` 20141 (6), `ops` 20142 (6), `ops-resize` 20144 (6), `bmcs` 20111, `bmcs-calm` 20110, `books` 9156, `books-calm` 20002, `books-dead` 20014, `books-flood` 20018, `books-gentle` 20013, `books-mixed` 20035, `books-upgrade` 20017, `chaos` 20021, `chaos-roots5` 20024, `chaos-site` 20022, `cutoff` 20025, `feed` 20100, `feed` 20131, `feed` 20133, `feed-bmcs` 20112, `feed-chaos` 20107, `feed-chaos` 20135, `halls` 20101, `lower` 20026, `move-cut` 20027, `ops-delay` 20006, `ops-holds` 20004, `ops-mixed` 20034, `ops-resize` 20005, `rehearse` 20106, `rehearse` 20127, `selftest` 20020, `shares` 20105, `shares` 20132, `shares` 20134, `upgrade-half` 20023 | `outages` 20041 (4), `bmcs-calm` 20102, `books` 20012, `books-restore` 20015, `books-restore` 20016, `halls` 20121, `halls` 20122, `halls` 20124, `halls` 20125, `ops` 20003, `ops-calm` 20001, `quarantine` 20104, `bmcs-calm` 20102 |
| 82de471e | `outages` 20166 (6), `outages-keep` 20164 (6), `bmcs-stuck` 20152, `feed-full` 20167, `quarantine` 20104, `quarantine` 20151, `quarantine` 20153 | `outages` 20161 (4), `outages` 20163 (6), `ops-full` 20172, `shares-full` 20171 |
| fd57fb75 | `bmcs` 20202, `bmcs-calm` 20102, `books` 9104, `books-disks` 20204, `books-upgrade` 20216, `feed` 20209, `feed-bmcs` 20213, `feed-chaos` 20212, `halls` 20121, `halls` 20125, `halls` 20201, `halls-full` 20222, `ops` 20217 | `books` 9105, `books-restore` 20215, `books-restore` 20219, `feed` 20208, `ops-disks` 20203, `ops-full-holds` 9156 |
| 297b7e59 | `bmcs` 20314, `feed` 20312, `quarantine` 20325 | `chaos` 20331 (4), `chaos-site` 20333 (4), `ops-holds` 20332 (4), `books-restore` 20215, `halls` 20313 |
