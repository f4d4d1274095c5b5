# Checking the promises from outside

The auditor and the system were written together, so they could share a misreading. This check used only the written contract, the
documents and real processes, on one 32-core machine whose load average was 27 to 270. A model wrote the checks and gave every
verdict and cause below: they are model-labelled. The tools and the hand-written schedules are not in the repository.

## Tools

- **A second auditor,** written without reading `internal/audit` and sharing no code with it. It also checks the record's format,
  and takes the strictest reading of "healthy": a cut is a manager's only if a manager is its target. It caught 11 of 11 errors
  planted in a good record.
- **Twenty plain HTTPS clients,** each call to a random root, beside a lab run. They change caps, floors and tokens, read, hang up
  after 4 ms and repeat requests. The final `history` is replayed on a model, and every answer must agree with it and with real
  time. This caught a planted stale read, double entry, lost entry and revoked token.
- **A cluster started by hand,** each root on a small tmpfs of its own, with `strace` to fail or delay syncs.

## Schedules

The seeds were fixed first, and none was dropped. They were drawn at 2e41e86.

| seeds | `wattlease lab generate --seed N` with |
|---|---|
| 7101 to 7115 | `--nodes 640 --duration 45s --operators 8 --moves 6 --faults 16`, then 10 nodes a process. The workload is N mod 6 in the order of `--help`; `--follow-jobs` if 4 divides N; `--case blackout` if N mod 7 is 0, `managers-restart` if it is 3 |
| 7116 to 7120 | `--nodes 9600 --duration 32s --operators 40 --moves 6`, and in turn `--faults 10`; `--faults 4 --case blackout`; `--faults 4 --case managers-restart`; `--faults 10 --follow-jobs`; `--faults 10 --workload tight` |
| 7121 to 7123 | `--nodes 640 --duration 62s --operators 0 --moves 4 --faults 36`, less its caps and floors, for the clients |

The first twenty played 288 faults and 1,083 requests. A count over their records shows every fault with every option on every
role that takes it, every kind of target and all three disks. The rarest is a node's clock running fast, or slow: three times each.
All twenty passed both auditors, as did `three-failures`, `churn` and `ride-through` (no floor drops). The auditors' `floor_drops`
were equal in every run, and their `misplaced_pct` within 0.007.

Drawn schedules proved weak in two ways, so 28 were written by hand:

- They are healthy mostly in their quiet last 12 s, so they say little of `reuse` *during* a fault. 26 schedules have one that
  lasts or keeps returning, such as a deaf leader, dead nodes, or a manager killed every 0.7 s.
- Seed 7117's lowering was met before the roots died. In its replacement no manager hears of the lowering, and clocks are 5% slow.
- One more gives the clients a new fault every 1.8 s, nearly all on the leader.

## Promises

| promise | how it was checked | result |
|---|---|---|
| Settings and ledger fit the cap | every write, expiry and revision, by both auditors | held |
| At the floor within 3 s | the same, and `device show` with the agent stopped or all managers killed | the longest lease was 2.947 s |
| A resumed agent uses no old grant | resumed after its managers were killed | stayed at the floor |
| A lowering is enforced within 5 s | 9,600 nodes, managers cut off, every root killed 239 ms after it was saved | 4.43 s |
| One enclave at a time | both auditors; 10,436 changes of enclave in `churn` alone | held |
| Freed watts are reused within 10 s | both auditors | **one failure, below** |
| The cap is used again after all managers restart | 9,600 nodes, down for 5 s and for 0.3 s | after 0.33 s and 0.74 s |
| Requests and reads are linearizable, a retry is applied once, `if_revision` holds, a refusal or a 503 changes nothing | 48,965 calls in four runs | no wrong answer |
| A revoked token fails on every root | the same calls, and after each bad disk | held |
| A saved change survives a power cut | all roots killed just after the answer, five times | kept, and a retry got the first answer |
| It survives one bad disk | saved on two of three roots; one of those came back old, empty, cut short, zero-length, with flipped bits, with noise or with a bad meta page, together with the root that never had it | no answer until the good root returned, then kept |
| Saved means synced on a majority | full disks on one, two and three roots; failing and slow syncs on both followers | with one it went on; otherwise it stopped saving, lost nothing, and needed no restart |
| At floors within 4.6 s of losing the roots | `device show` | last seen above at 4.23 s |
| `--without`, restore with `--cap`, roles, the last admin, dry runs, exit codes 1 to 3 | by hand | as documented |

Not checked: a real loss of power (SIGKILL keeps the page cache), several machines, and devices whose writes fail or land late.

## What was found

**A leader cut off from every manager led for good.** Its followers still heard it, so there was no election, and all nodes sat at
their floors. `wattlease audit` passed the run, since it excuses any cut that has a manager on one side; the second auditor did not.
No drawn schedule held such a cut for 10 s.

| option | outcome |
|---|---|
| Leave it | 640 nodes, cut for 19 s: 31.9% misplaced, 521 floor drops |
| Resign whenever no manager answers | not built: with all managers dead, leaders would take turns for nothing |
| Hand over after 1 s, to a follower that managers do reach | when managers can send but hear no root, leaders take turns, each inherits the leases anew, and a lowering is never reported enforced |
| The same, but a leader that was never answered first lets those leases lapse | chosen: 0.20% misplaced, no floor drops |

`internal/sim/found_test.go` has a script for each of the three cases.

**A wrong guess: that `floors_w` holds a raised floor as soon as it is saved.** The second auditor first demanded that, and failed
12 of 14 runs. The contract does not, and cannot: the watts are still held by enclaves, so `floors_w` plus `held_w` would pass the
cap. The raise shows once they are back, which took up to 5.4 s under faults. Requests are checked against it at once, so 13 of 270
refusals look needless from `floors_w` alone. The second auditor now demands that the saved floors fit the cap at every revision.

**Left as it is.** While an enclave changes manager more often than every 4.6 s, the watts of its dead nodes stay reserved and their
moves stay open. With 20 of 640 nodes dead and a takeover every 2.1 s, 1.7% was stranded, against 0.4% with no takeover.

## Repeats

Every schedule was played twice more, unchanged: with the hand-over on top of caf532f, and at c2a4c2a. The first repeat was clean.
In the second `wattlease audit` passed every run, and the outside checks called four refusals needless. Their models were at fault:

- Two had an `if_revision` that one of the scenario's own moves had outdated, as the history shows. The model knew only its clients' changes.
- Two, in seed 7120, came while some floors were being raised and others lowered. The contract reserves each node's higher floor until
  its change is done; the second auditor had compared only the two totals.

With those rules added the same records pass, and the 11 errors planted for the second auditor are still caught. At c2a4c2a the
worst lowering took 4.42 s, the cap was in use 0.47 s after all managers came back, and `ride-through` had no floor drops.

## The last check

Promises had been added since, so the brief and the documents were read afresh, and these were checked on a cluster started by hand:
192 nodes, with the devices read from outside.

| promise | how it was checked | result |
|---|---|---|
| A removed node that runs keeps its floor reserved | 64 removed, half with raised floors; then an agent's restart, a power cut, a restore, six changes of leader, and adding them again | all devices stayed under the cap |
| The same, with every root paused for 18 s | SIGSTOP and SIGCONT | **failed, below** |
| Its floor is freed after 15 s of silence | 32 of the 64 killed | only theirs, after 14.7 s; a node speaks every 4 s |
| `--if-revision` | ten kinds of outdated command; eight racers, ten times; across a power cut | refused; one winner each time |
| `--create` serves once | left on with two disks lost, and with all three | no answer, and nodes at their floors |
| A creation can be interrupted | one to three roots killed at 40 instants | the same commands finished it |
| `--accept-loss` | on an empty root, on the one with the disk, and with no disk left | the lowered cap was kept; with no disk it waited |
| `restore --new-tokens` | with the same keys, and with new ones | only `admin.token` worked |
| A rolling restart keeps every lease; `audit --watch` sees an excess | as documented | held |

**A pause of the roots counted as a removed node's silence.** The leader compared its clock with the time at which it had last heard the node.
When all roots resumed it still led, and could look before it had read its socket. It freed the floors of running nodes, and the settings reached
403.7 kW under a cap of 400 kW (11681e4). The same check had passed once before: it is a race. The leader now counts its own looks, a second or more
apart, so a pause is one look. `TestAPauseOfTheRootsIsNotARemovedNodesSilence` fails without that.

**Left as it is.** A removed node that runs but is not heard for 15 s, through a cut or a paused agent, still loses its reservation, and does not
get it back by speaking again. Nothing tells it from one that is off.

| commit | what ran | result |
|---|---|---|
| fab1699 | every schedule, the clients and the disks; the checks above but the creation | held |
| 11681e4 | the checks above, and 50 of the 54 runs before the code changed again | the one failure |
| 8e1420f | every schedule, the clients (50,152 calls) and the disks; the checks above, the pause five times | held |
| 8e1420f | `three-failures`, `churn` and `ride-through`, five times each, at load averages of up to 67 | all passed; `ride-through` had no floor drops |
| ccb55c3, the final code | every schedule, the clients (48,842 calls), the disks and the checks above; the same three scenarios, five times each | all held, with no floor drops in `ride-through`. The worst-case lowering took 4.43 s |

### The simulator's own checks

Two had been changed along with the code that they judge, so errors were planted to see what they still caught.

| planted error | the checker of b8c7c06 | now |
|---|---|---|
| a removed node's floor is freed at once | 0 of 1,500 seeds fail | 10 of the first 43 |
| only the lowest setting is reserved for it | 0 of 1,500 | 10 of the first 734 |

It had taken the reserved floor from the state under test. It now demands all that the node may draw, for at least 15 s. It also failed seed 49399
wrongly, by counting a node that ran unregistered against leases from before a restore. The demo's test of removal caught the first error in 3 of 3 runs, and stays.

| allowance for unused watts | seeds that fail it |
|---|---|
| 0.5% of the cap | 11 of the first 85 |
| that plus 25 W for each enclave | none, but it adds two allowances for the same watts |
| the larger of those two | 8 of 60,000, by 1 or 2 W: the policy's slack for each node |
| the larger of 0.5%, and 24 W for each enclave plus 2 W for each node | chosen: 0 of 60,000, on 94736cf |

## Slow devices, operators' mistakes and recoveries

A second check covers what came after 0.1.0. A model wrote it, from the documents and the binary alone, so its verdicts are model-labelled.
Its scripts are not in the repository. It has 27 cases, each a cluster of 64 to 512 nodes in a network namespace of its own, and takes
about two minutes on a shared 32-core machine.

It records every change and its answer, and reads the devices' files about 60 times a second. It works out bounds and the cap in force by itself,
and uses neither the lab nor the auditor. Four cases are storms, on `ideal`, `inband`, `bmc` and mixed machines: nine clients change caps, floors,
ranges, enclaves and jobs, read, and power nodes down and up. Meanwhile agents, managers and roots are killed, paused and cut off, and roots come back
with old and empty disks. The other cases are scripted.

| promise | how it was checked | result, 270fd28 to 0570cac |
|---|---|---|
| Settings and bounds fit the cap; a lowering takes at most 5 s | every sample of every case, but for the seconds after an unannounced power-up and while a device is held | held in the storms; **broken by `node off`, below** |
| At the floor within 3 s | every lease's time left, and the devices 3 s into a fault | held |
| Saved changes survive, and reads are fresh | 12 storms: about 1,700 kills, pauses and cuts, 2,362 saved changes, 17,000 reads | held |
| Enforced means obeyed; one enclave after a move | the devices, as soon as a floor, range or move was called enforced | held; **not for held devices, below** |
| Freed watts are reused within 10 s | the sum of settings after a raise, a `node off` and a restart | **one failure, below** |
| The feed; silence frees no floor; a device's own range counts; one lease a name | the mistakes that broke 0.1.0, and variants on `bmc` | held |
| No recovery raises power | restores and accepted losses, with and without a cap, twice over, with nodes paused or cut off | held |
| Intact roots go on; lost disks wait; full disks are named | 3 and 5 roots, with `--without` and a paused root | held |
| Replaced changes, unknown readings, job priority, an upgrade from 0.1.0 | the commands' output beside the devices | held |

Sampling can miss an excess of a few milliseconds, or a node's stop at its floor during a move. A cut root could still open connections. A wrong
wall clock and stock socket buffers were not tried, and the API's overload only at 128 nodes.

| found | size | then |
|---|---|---|
| Just after an election, `node off` was accepted for running machines that were removed or second under a name | 19 kW over 260 kW, for up to 3 s | held at 315c722 |
| A cold start never ended if all jobs were low, a node was silent and devices had a `settle` | every node at its floor for good. Seeds 800823 and 817187 showed it first | held at 315c722 |
| A cap was called enforced while held devices passed it, after an election, or while their agent restarted or was silent | 216 kW under a cap of 190 kW | held at cf3db07, as did every other case |

### Checks that had been loosened

The simulator of 1ca1975 was run on seeds 800000 to 849999, with each check as it stood and, for the first and last, as it had been.

| loosened | measured | verdict |
|---|---|---|
| More unused watts on inexact sensors | the earlier allowance gave the same verdict on every seed | not needed |
| One seed in 1,000 may take twice the reuse limit | 2 seeds did, by under 1.8 s. In one, reported wants were unserved at the limit, but counted as served for having once been | too wide |
| 35 s to find all machines | the longest took 30 s. The slow ones that were read were restores, but any change of machines earned it | right for restores only |
| A cut is ridden through for 2 s less `write` | 3 seeds fail the full 2 s. On real `bmc` nodes under a falling cap, 8 of 12 cuts of 2 s dropped nodes, and none of 1.5 s | a real limit, now in the promises |

## After the speed work on reports, agents and roots

The independent check ran on fresh seeds, on a shared host. Of 24 runs at 59605cc3 all held, and of 16 at 556d3574 two broke:

| case | finding | what it was |
|---|---|---|
| 9,600 nodes under every fault, at a load of about 100 on 32 cores | In the calm end, nodes kept falling, 132 kW stayed owed, and 41 sound devices were named as departing. No limit was passed | Most likely starved agents. Starving one shows the false names, at 0d94bbdc too (`starved-agent-blames-device`). At a load of 40 to 80 the same seed had none of this. Its one finding was the check's own: it read a brief fall of 320 nodes as one of all 9,600 |
| A ramp on `bmc`, with all roots down for 3.5 s | The settings ran 6.4 s ahead of the ramp, where 6 is allowed | Not traced. The same seed then gave 5.1 s, and 11.0 s at 0d94bbdc, and 3.8 s on 0.3.0. It was [fixed later](bugs/ramps/returning-nodes-swing-ramp.md) |

## The last check, with holds, halls and changing roots

A model that wrote none of the product ran it, on fresh seeds, at load averages of 80 to 410 on 32 cores. Its causes are model-labelled.
At 62e133a3 every case of the independent check ran, with four storms of a site, upgrades from formats 1 to 3, and a cluster mixed with 0.3.0 in all six orders.
At 9,600 nodes no node fell as the roots changed or restarted, and under `keep` a minute without roots or managers moved 0.2% of the cap. Nine runs followed at 1c225d89.
No limit was passed, and no saved change was lost.

| finding | what it was |
|---|---|
| `status` gave settings 5% too low | A bug, in 0.3.0 too: an enclave between managers kept its old totals though nodes had joined. Fixed; `takeover-drops-joined-nodes` |
| A site showed 448 kW under an enforced 416 kW, in 1 of 2,614 reads | Open. A hall had been raised while outside, and joined 0.1 s before. A site says "enforced" while a joining hall is still coming down |
| Gaps of 0.4 s in bills, with no fault | Most likely a stall of the host: over 100 jobs that ran at one moment had a gap, and the check's own sampler stalled for 0.34 s |
| Gaps of about 1 s in 317 of 10,052 bills, over 8 minutes | Not proven. Among short jobs, 33 of 35 gaps lay in two minutes, in each of which a lab of 960 processes was starting on the same host |
| 320 nodes fell as their agents restarted | Most likely slow starts, at a load near 400: the slowest agent took 2.4 s, and the median 0.5 s |
| Nine nodes went straight to another enclave | Most likely the sampler missed a renewal, which renames a floor's enclave and keeps its serial. With every write recorded, 1,500 of 1,500 moves stopped at the floor |
| A job on shared nodes had no gap | The check ranked equal priorities by arrival, and bills go by dates. The other job had the matching gap |
| A restarted root did not wait; a site left watts unused | The checks' errors. The first now reboots the root, and the second takes the saved bases |

Two restores still bill wrongly. After a crash of all roots, a job that is not in the backup can end up to 30 s early, with no gap for that.
And a job that a restore revived, and `job end` then ended, is billed until that command if the same backup is restored again.
