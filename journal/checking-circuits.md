# Checking circuits

**Problem.** A circuit has every promise that the cap has, and there may be 10,000. The checks had "the cap" written into them, and were to be
written from the promises alone, while the ledger was being built.

## The cap is one more circuit

The auditor, the seeds' checker, `audit --watch` and the rivals' models each had their code for the cap turned into code for "a limit on some
nodes". A second copy for circuits would have been quicker, but the cap's tests now also test circuits, and a rule cannot be fixed in one and
forgotten in the other. Only the ledger's sum is the cap's alone in a record, which has no held watts for a circuit. The seeds do check those,
part by part, and that is the check which found the one breach below.

## One ideal

The auditor kept a histogram of wants for each priority, updated as demand changed (last at 4703c60), and the seeds had a sort of their own.
A histogram is 64 kB, so three for each of 10,000 circuits in each of 32 replays would be 63 GB. `internal/verify/ideal` instead lays the nodes
out so that every circuit is one slice, and cuts the wants down to fit each circuit, innermost first, by Newton's method. It is exact, where the
histogram was within 1/4096 of a range, and the seeds share it. It is compared with the definition played step by step on random wirings; 20,000 agreed.

The price is a few passes over all nodes at each sample, even with no circuits. `BenchmarkDir` on `huge-day`, 41 million rows, one run each on a
busy machine; the figures include making the record:

| ideal | circuits | user CPU, s | peak memory, GB |
|---|---|---|---|
| histogram | 0 | 61 | 9.0 |
| slices | 0 | 74 | 9.1 |
| slices | 1,688 (`BENCH_RACK=63`) | 88 | 10.3 |
| slices | 9,660 (`BENCH_RACK=11`) | 95 | 10.4 |

Keeping both would have saved those 13 s and left two definitions of the main score.

## What the seeds found

Two seeds in five have circuits. A seed is for the commit before its fix.

| Seed | How often | Broke | Cause | Fix |
|---|---|---|---|---|
| 256, 1136 | 10 in 800 | `reuse` | A circuit's level fell out of the spare watts and was accepted with their slack, a sixth of a range. Nothing made the manager look again | 51df462 |
| 1735 | 1 in 800 | `reuse` | An import waited for one circuit. Another of its circuits, long enforced, was raised, and the import then waited for that one for ever | ce70fc5 |
| 6260, 17421 | 2 in 10,000 | `reuse` | Slack left a node 19 W under its want, so it never showed that its demand had risen. The same fault had been [fixed for enclaves](simulator.md#bugs) | 3e3ad69 |
| 28295, 51340, 52511 | 3 in 40,000 | `cap` | While a manager waited for a new circuit's roster it granted nothing, but went on raising its accounts. The raise was granted beside a cut that had not landed, so a part had more than the root counted | 1954d80 |
| 35506 | 11 in 40,000, with its like on slow devices | `reuse` | A part of a shared circuit spread a surplus at once, where an enclave waits for the root. On a slow link the watts were stuck again before they could move, twice a second for ever | 5a94095 |

The breach needs a circuit to be added, its roster to be late and the enclave's offer to rise meanwhile. Neither 60 drawn schedules in the simulator nor
the first 10,000 wired seeds met it, so the faults that are aimed at an addition now also withhold rosters.

## Wrong guesses

- **Two failures were the checker's.** It took an import to be enforced only as a whole, and so blamed one circuit for floors that were found after
  it had been enforced. And it allowed an enclave one step of a share unused but a part none: with four parts of full circuits, a healthy seed
  of six nodes left 69 W.
- **The script for a lost cut in a circuit passed without its rule,** and so did the older one that it was copied from. Both had a node fall idle
  while its cut was lost, but an agent had since learned to lower its own setting. They now change priorities instead, and fail without the rule.
- **Seeds do not notice every rule.** Of the first 26 rules of circuits, 8 could be removed without failing any of 2,500 seeds, and 2 without
  failing any test. Those two have tests now.

## The rivals

They keep to circuits by the same innermost-first cut. The poller that divides only within enclaves between two rebalances gives each enclave its
targets under a straddling circuit, and shares what that has to spare by the number of nodes. `misplaced_pct` on one `wired-day`:

| equal split | 1 s poller | 3 s and 9 s poller with priorities | 1 s poller with priorities |
|---|---|---|---|
| 7.54 | 5.66 | 5.04 | 3.30 |

The model that the project started from has 3.84 for the last. Ours is the stronger rival, [as on `halcyon-day`](baselines.md#against-an-independent-model).
