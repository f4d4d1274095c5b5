# One generator for every day

**Problem.** Three programs filled a machine with jobs: a Python script for the named days, the demo's list of twelve jobs, and
`lab generate`, which cut the machine into fixed blocks. Only the script's days were ever scored, only the fault schedules met faults,
and none of the three in the project knew devices or node types. Its large outputs were 3,000 lines of the repository.

| option | why not, or why |
|---|---|
| keep the script, and call it | a user needs Python and the source tree; the demo and the fault schedules stay apart |
| copy Python's random numbers, so that files are equal to the byte | ties the code to another language's generator and to the script's order of draws, to reproduce seeds that are of no value in themselves |
| draw on like nodes, then convert to a mixed machine | every job that spans two types must be split, and one big job would end on all types at once, which `mixed-day` does not do |
| **one scheduler, with the shape of a job as its argument** | chosen. A day, the demo and a fault schedule differ only in shapes and events. Powers are written for a 1.2 to 3.1 kW node and scaled to each type, so any of them runs on any hardware |

These were weighed, not built.

## Are they the same days?

`misplaced_pct` from `go run ./cmd/simulate score FILE`, with the controller of 79727e0 and its plain first estimator: the median
and the range over seeds 1 to n.

| day | n | the script | `lab generate --day` |
|---|---|---|---|
| `small-day` | 5 | 0.61 (0.53 to 0.65) | 0.51 (0.44 to 0.57) |
| `three-failures` | 5 | 1.86 (1.65 to 1.92) | 1.69 (1.48 to 1.81) |
| `ride-through` | 3 | 0.63 (0.60 to 0.88) | 0.70 (0.63 to 1.09) |
| `halcyon-day` | 5 | 0.51 (0.50 to 0.52) | 0.54 (0.52 to 0.55) |
| `rough-day` | 2 | 0.54 (0.53 to 0.55) | 0.54 (0.52 to 0.56) |
| `inband-day` | 5 and 4 | 3.47 (2.96 to 3.55) | 3.52 (3.23 to 3.68) |
| `mixed-day` | 3 | 5.09 (all three) | 4.98 (4.80 to 5.09) |
| `bmc-day` | 3 | 8.59 (7.94 to 9.35) | 8.45 (8.19 to 8.61) |
| `big-job-ends` | 3 | 0.17 (all three) | 0.16 (0.16 to 0.17) |
| `churn` | 1 | 0.47 | 0.51 |

The ranges of `halcyon-day` only touch, and `small-day` leans the other way. To tell a bias from chance, 30 seeds of each were scored
under an equal split, which takes seconds. The means and their standard errors agree: 8.68 ± 0.06 against 8.75 ± 0.07 for `halcyon-day`,
and 8.64 ± 0.22 against 8.73 ± 0.19 for `small-day`. `lone-manager`, `huge-day` and `giant-day` were not scored; they are the same draw on
other machines.

## What it cost, and what it found

A seed no longer gives the fault schedule that it did. Three small files of the script's stay in `scenarios/`; `small-day.yaml` is the one
on which the auditor is compared with an independent model.

Of the first 150 schedules on slow devices, one broke `floor_on_cutoff` in the simulator. The fault was the simulator's own: it restarted
a killed manager in the middle of a pause, which the lab does not (fixed in 864477e).

## Files that are too large

A scenario of 32 MB, just under the limit, could be `[1,1,1,...]`: 16 million values, each some 200 bytes once parsed.

| option | |
|---|---|
| a lower limit on bytes | a real generated file of 13.6 MB has 2 million entries, and a wrong one of that size has 7 million. No size parts them |
| the YAML library's own limits | it bounds depth, and aliases while it fills Go values, but not the number of values in its tree |
| **count the marks that an entry needs, before parsing** | chosen: 9.1 s and 3.2 GB became 0.13 s and 95 MB. It also counts the commas in hostlists, which is harmless: `giant-day` has 340,000 marks of the 2 million allowed |

Trying other shapes turned up four more ways to be slow or large: aliases and merges (now counted as if written out), a mapping with a
million keys, which the library compares in pairs, 2 million empty documents (1.3 GB; now only two are read), and 30 million line breaks
before a syntax error (590 MB, to quote the line). The worst file found that passes the count is `{a,a,a,...}`, at 1.2 s and 820 MB.
