# Fetching a node's state without a prefetch

**Problem.** Each node was fetched while the two before it were served. That suited the prefetch instruction, which went with [the assembly](managers-cpu.md#without-assembly).
With plain reads, fetching was 25% of an agent's profile and 10% of a manager's. On `giant-day`, the agents' fetching alone took 16% of all 32 cores.

**Cause.** A read cannot retire until its line has come, so the processor soon stops behind it. Reads overlap with each other, but not with the work on other nodes.

## Each change by itself

Real processes played 4,000 `ideal` nodes in `giant-day`'s shape. Rivals ran at the same time on the same few cores of a busy AMD EPYC machine, one to three times each.
Two equal builds then differed by 1%, but the roots, which no row changes, differed by up to 10%. So the small figures are weak.

| Change | Agents | Managers | Kept |
|---|---|---|---|
| No fetching at all, on cores that were not pinned | +10% | +9% | no |
| Batches of 16: first all values, then all lists, then the work (f0bc5e7b) | −6% | 0 | yes |
| Batches of 4; of 40, against 16 | 0; +2% | 0; +3% | no |
| A gauge keeps 40 bytes of each of two samples, not 192 (c53e6a0b) | −7% in one run; with the batches only −5% in two others | | yes |
| Read every second line; every fourth | +11%; +18% | +3%; +5% | no |
| A step fetches no device | 0 | | with the next row |
| Also fetch names, registers and the next stretch's place, and search the past from its end (1926434b) | −5% | −2% | yes |
| Fetch a job's members before a census and before their forecasts | | +1% and +4% | no |
| The network keeps eight sums in registers through all rows | | 3.5 to 4.1 µs a call, for 1.9 to 2.7 | no |
| A forecast stands for 600 ms through small changes | | −2% and −5%, with 16% fewer forecasts, but 0.1 and 0.3 more misplaced | no |

The three commits together took 10% off agents in both runs, and 2% off managers. On a peak day of 5,000 `inband` nodes it was 9%, and 0 to 2%. They change no result.

## Wrong guesses

- **Batches would hide most of the wait.** Fetching is still about a quarter of an agent. It seems bound by the number of lines, about 60 for a step.
- **The processor would fetch a line's neighbour by itself.** It did not do so in time.
- **The first trial of batches showed nothing.** Its rivals ran on whichever cores were free, and those differed by more than the gain.
