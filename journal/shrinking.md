# Looking for lines to delete

**Problem.** Outside tests, the drivers and the guard, the source had grown from 63,264 lines at 541ef50 to 73,043 at fff128a. The aim was 66,000, with no
feature lost, no check weakened and no comment cut. The checking rigs, at 22,000 lines, looked like the place to find them. They were not: **the changes
below add 99 lines in all,** and the aim is missed.

    git grep -c '' -- '*.go' ':!*_test.go' ':!*/testdata/*' ':!internal/testutil' \
        ':!internal/node/parts' ':!internal/node/guard' ':!cmd/wattlease-guard' | awk -F: '{n += $NF} END {print n}'

That prints 75,570 at e08ef5e, since features were added meanwhile. Of those, 60,777 are code, 6,783 comments and 8,010 blank. 10,590 are in no release:
the simulator, the trainer, the baselines and `crowd`.

## The search

A model read all of `verify`, `base`, `config`, `protocol`, the simulated hardware, the root's top package and the three daemons. Tools covered the whole tree.

| Looked for | Found |
|---|---|
| Functions that nothing calls (`deadcode`) | None outside tests |
| Fields that nothing reads, and parameters that never vary | About ten, of a line or two each |
| Runs of equal lines, and functions with similar tokens | Imports, tables of fields, and helpers of under a dozen lines |
| The auditor against the seeds' checks | Not one logic. The auditor sums what happened, and a seed what may yet happen. They share the ideal and the rule of reuse already |
| The lab against the simulator | `player` had all but the first state |
| The generator against the trainer's demands | Apart on purpose: a network must not learn the shapes that score it |

## What was done

| Change | Lines | Commit |
|---|---|---|
| One writer of JSON files in the lab, and one owner of which nodes share a process | −56 | dadb895 |
| The lab and the simulator start from one cluster file; one mean demand, one sum of delays | −23 | 7000bbd |
| One reader of a YAML document | −17 | 505bc3c |
| One sleep that a context ends | −9 | d65c01b |
| Packages `placement` and `presence` | +202 | 2f243a2 |
| One meaning each for probe, margin and silence | 0 | e08ef5e |

The two packages were expected to cost about 100 lines. They stay at twice that, because the root's own package fell from 3,793 lines in 35 files to 2,562 in 26,
and neither can reach the books or the log. The cost is the lists of what each may know, which before had to be found by reading.

The packages were compared with the code before them on 1,000 seeds with every message, and on 7 scenarios. The next four changes were compared on 300 seeds, those scenarios,
102 drawn shapes, 4 imports and the audits of two real runs of 9,600 nodes. All output was the same to the byte, once the first of these two bugs was mended:

- A scenario with `follow_jobs` gave another trace on each run. A new leader gathered the jobs of one list in the order of a map (872fef2, 2 lines).
- `outside.yaml` lost the faults after a `---` without a word. It was the one reader that did not look for a second document.

## Tried and kept

Each plain version was built and timed beside the present one, on a machine that was busy.

| Kept | Plain version | Measured |
|---|---|---|
| The simulator's own heap | `container/heap` | 200 seeds took 18.2 to 19.9 s of CPU against 13.7 to 15.7 |
| Decoding each distinct ledger line once | Decoding all | The audit of `halcyon-day` took 2.8 to 3.5 s against 2.4 to 2.5 |
| The auditor's parallel merge | One sort | No difference at 9,600 nodes. On `huge-day`, 20 and 22 s against 16 and 24 s, which decides nothing. Try it on an idle machine: it is about 30 lines |

## What 66,000 would take

Features. The largest in the rigs are the simulator with its command (7,900 lines), the importer (2,200), runs across machines (over 1,000), `crowd` (830),
the trainer (800) and the baselines (660). A budget of lines has to be applied when a feature is chosen.
