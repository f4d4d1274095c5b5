# A backlog of grants

**Problem.** With one manager for 9,600 nodes, `lone-manager` lost about twice what 20 managers do, nearly all of it while 4,000 nodes swung. Counting messages in
each 5 ms of a swing showed why. A turn served all 38 enclaves and took 15 to 25 ms, so a cut, its acknowledgement, the root's answer and the raise
took several such turns. The level moved between them, so most nodes were written two or three times. A third of the grants only answered news.

`simulate score` on 15 s of the scenario in which the large job swings. Twenty managers score 0.30 there.

| Option | `misplaced_pct` |
|---|---|
| as it was: [inertia](overload.md) that grows with a turn's messages (2426262 still has it) | 0.71 |
| hardly any inertia | 0.67 |
| and [no answers to news](fewer-datagrams.md) | 0.65 |
| and a turn ends after 150 grants, with enclaves taking turns | 0.61 |
| and an enclave whose cuts have just freed watts goes first | 0.82 |
| all enclaves decide and tell the root; then 500 grants a turn, the longest waiting first | 0.58 |
| the same, by watts times waiting | 0.53 |
| the same, by watts | 0.50 |
| the same, by watts with cuts counted double | 0.54 |
| **the same, by watts with raises counted double** | 0.48 |

We expected the fifth row to win, since it takes freed watts to their nodes soonest. It rewrote the first enclaves at every level on the way, while
the last had not even told the root. The lesson is to decide often, which is cheap, and to send late, which is dear.

Inertia by load had come to hurt. It left neighbours out of a change and brought them in later, so there were more datagrams: 42,700 a second against 37,900 without it.

## On real processes

The simulator charges nothing for a pass, so it prefers short turns. The same 15 s on a VM whose host was busy, two runs of each at a time:

| | One core | Half of each 100 ms |
|---|---|---|
| before | 1.09, 1.18, 3.14 | 2.31, 3.19, 3.78 |
| 500 grants a turn, and 4 ms between a waiting enclave's passes | 0.92, 0.93, 2.87 | 1.48, 2.41, 2.88 |
| 1,200 and 8 ms | 0.82, 0.87, 1.01 | 1.72, 2.55, 3.02 |

We took 1,000 and 8 ms, which the simulator scores 0.51. Every promise held in all these runs, and no lease ran out.

An enclave first waited at most 50 ms for larger changes. A manager that stays behind then serves in plain turns again. With the manager paused for half of each
100 ms, the simulator gave 1.09 for that, 1.03 for 150 ms and 1.02 for 300 ms. We took 150.

The whole scenario, on three fresh seeds, with the 50 ms:

| | `misplaced_pct` | Promises |
|---|---|---|
| One core, of which it used 0.8 | 0.50, 0.51, 0.53 | held |
| Half of each 100 ms | 1.16, 1.21, 1.30 | `reuse` broke in the last |

Coarser steps, and setting no pace, were tried on half a core too. The host's noise was larger than any difference: 1.10 to 2.08 and 1.00 to 2.16, on 16 s of swings.

What is left is the work itself. A swing takes about 14,000 grants in 2,400 datagrams, and 16,000 reports: 70 ms of one core at the least.

## What a pace holds back

Under a pace of 400 ms, a swing's news waited as long as noise did, and each of a handover's four hops waited 80 ms for a pass. `reuse` needs the shortfall to be under
120 kW once in every 10 s. Simulator, the busiest 22 s, with the manager paused for half of each 100 ms and its costs scaled to a slow host:

| | Costs | `misplaced_pct` | Least shortfall in the worst 2 s, kW |
|---|---|---|---|
| as it was | 1.7 times | 1.05 | 105 |
| no pace at all | | 1.00 | 91 |
| **large news waits a quarter of the pace, and passes a fifteenth** | | 0.97 | 96 |
| as it was | 2.1 times | 1.44 | 211 |
| **the same change** | | 1.22 | 143 |

Coarser steps and shorter turns gained nothing. On real processes, with the host's other cores overloaded, a bolder form of the change took that stretch from 2.7 to 2.0, and
`reuse` broke both times. Renewals and news alone then take 12,000 datagrams a second, at 25 µs each, which is 0.3 of the half core.
The whole scenario broke it there too, at 2.6%, and on a full core misplaced 0.76. Neither was run on a quiet host.
