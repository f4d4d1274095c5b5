# A site's promises, checked from outside

A model that had written none of halls, holds or watching listed what `docs/halls.md` promises, recorded real processes under faults, and judged the records with a checker of its own.

## Method

`faults/halls/storm.py` runs a site and three halls of 64 nodes on ideal devices, each with three roots. Demand changes every 1.3 s, and jobs of all priorities turn over.
One client changes the site's cap, a limit, a load and the bases, and another reads its status. Every call is recorded with its times and its answer. So are the devices' settings, read from their files about every 20 ms.

Meanwhile one, two or all roots of the site or of a hall are killed or paused, get an old disk, are restored from an old backup, or are added and removed. Links between the two levels are cut, one way or both.
Managers and agents are paused, and halls leave and join. In odd seeds one hall's nodes are told now and then to keep their settings. `faults/halls/judge.py` shares no code with the product or its auditor.

Seeds 1, 2, 3 and 5 ran for 130 s each before any fix. Seeds 7, 9, 11 and 13 ran for 150 s after the first fixes, and 15, 16 and 17 after the last to a site's code. The machine had 32 cores and a load of 60 to 260.

## Results

Each cell has the samples or calls that broke a promise, of those that it applied to.

| Promise | Before | Between | After |
|---|---|---|---|
| The members' settings fit the cap, limit and load: within 5 s of a lowering unless nodes that keep may be out of reach, and always once it is enforced | 0 of 25,115 | 0 of 27,395 | 0 of 21,547 |
| A ceiling that `status` calls enforced holds | 0 of 1,524 | 0 of 1,198 | 0 of 1,332 |
| A hall that has been cut off for 5 s keeps to its base | 0 of 2,679 | 0 of 1,165 | 0 of 1,334 |
| No lease runs out in a hall that has no fault of its own | 0 of 58,628 | 0 of 66,283 | 0 of 53,463 |
| A read has the saved cap | 0 of 2,001 | 0 of 2,050 | 0 of 1,825 |
| A read has the saved base | 0 of 5,995 | 0 of 6,137 | 0 of 5,469 |
| No cap or limit is taken under the bases | 0 of 84 | 0 of 97 | 0 of 77 |
| No base is taken under its hall's floors | 0 of 47 | 0 of 48 | 0 of 48 |
| Once the faults end, 99.5% of the ceiling is given out | 0 of 4 | 0 of 4 | 0 of 3 |
| The draw that is shown fits an enforced ceiling | **140 of 1,826** | **3 of 1,660** | **1 of 1,575** |

The last one was read 0.1 s after a joining had ended. It was the status of a moment before, with the hall listed as joining, when its draw was truly that high. The judge still counts it.

## What else was found

| Find | State |
|---|---|
| [The site's draw counted moving watts twice](bugs/halls/site-draw-counted-twice.md) | Fixed |
| [A joining cluster dipped to its base](bugs/halls/join-dips-to-base.md) | Fixed |
| [A forced leaving was enforced over silent nodes](bugs/halls/forced-leave-said-enforced.md) | Fixed |
| [Five changes over watched nodes were called enforced](bugs/enforced/watched-hall-said-enforced.md) | Fixed |
| [`keep` was enforced on agents that cannot keep](bugs/leases/old-agent-said-to-keep.md) | Fixed |
| [A node that woke from a hang stayed at its floor](bugs/sharing/hang-misleads-gauge.md) | Fixed |
| `reuse` breaks at a healthy site if a hall leaves much of its base unused: 13.6% misplaced in `unused-base-breaks-reuse` | A limit; see below |
| The audit says that a job is owed what hung nodes rightly hold: `audit-owes-held-watts` | A limit; see below |

Two labs of three halls on `inband` devices had hangs, a one-way cut, old and empty disks and a round trip of 100 ms, one with `reclaim_after: 12s` and one with `keep`.
By the audit, both kept the four exact promises, and broke `reuse`; they led to the last two rows. `demo --halls 3` kept all five for 40 s.

In both, `cap` forbids what `reuse` asks for. The record must reserve every base and every silent node's grant, while the ideal knows neither bases nor faults, and a fault on nodes excuses no other job.
The controller gives what it may. Beside the idle hall, the job can have 150 kW of the 185.6 that it wants, which is 13.57% misplaced, and the run has 13.61. Beside the hung nodes, the job lacks 77% of its range, as it must if those hang at their highest settings.

| option | why not |
|---|---|
| the audit takes such watts off the cap before it works out what is owed | its verdict would then differ from that of any other program which judges a record by the same rules |
| a hall lends its base back, under a lease of its own | it would no longer be sure of its base, and the ledger has no way to show it |

## Not checked

The judge has seen no hang, since only the lab can stop a device's timer, and no slow device, drift, scheduled limit or Slurm. It does not judge priorities, or `reuse` during the faults.
An excess that is briefer than the gap between two samples can escape it. Moves, removals, revoked keys and copies of nodes with holds ran only in the simulator's seeds.
