# An agent's turns, and what it fetches in them

**Problem.** Agents of 500 nodes took 102 to 109 µs a second for each node on `huge-peak`, against a floor of 13. At 250,000 nodes they filled half of 32 cores.
[The last attempt](cost-of-a-node.md) had blamed memory, and put wake-ups at a tenth.

## What wakes such a process

Counted over 10 s in the busy part of a day, for one process of 500 nodes.

| Each second | `inband` | `ideal` |
|---|---|---|
| Turns for grants | 130 | 95 |
| Turns for a sample or a write that lands | 95 | 19 |
| Turns for an agent's timer, mostly a cut that has settled | 75 | 0 |
| Grants, for each node | 3.9 | 4.8 |
| Steps, for each node | 20 | 26 |

With the runtime's own, an `inband` process woke 400 times a second. Taking 230 of those away saved 12 ms a second, so **one costs about 50 µs**, as much as
fifty steps. A profile shows only half of that. The rest is spread over all functions, probably because each turn finds its code gone from the caches.

## Each change by itself

Real processes played 4,000 nodes, 500 to an agent: a peak day on `inband` devices, and a day like `giant-day` on `ideal` ones. Rivals ran at the same time on a busy machine,
once to three times each. Equal builds differed by up to 2%. The machine has no hardware counters, so these are CPU times.

| Change | `inband` | `ideal` | Kept |
|---|---|---|---|
| An agent keeps only what it uses of its last grant and report, 590 bytes less (316e06ba), with the prefetch instruction but no fetching ahead | +1% | +2% | yes, for the next row |
| Fetch two nodes ahead; list those that are due; find a grant's agent by its handle (9667f53e) | −14% | −18% | yes |
| Doze, as below (49a541b1) | −23% | not used | yes |
| Huge pages for new heap (1b652ca5) | 0 to −5% | 0 to −2% | no |
| Huge pages for the heap so far (96e00a32) | −8% | −6% | yes |
| A gauge of 256 bytes less, and a device's serial beside it (c89893a6) | +1% | 0 | no |
| That, with an agent's cold third put last and not fetched for a step | −1% | | no |
| No step for a sample that repeats the last | | +9% | no |
| The same, with renewals moved to the samples' turns | | −9% | no |
| A build guided by a profile | no gain beyond the noise of that run, 5% | the same | no |

The −9% is a bound: that trial lost the skipped samples, which a real design would have to count for bills and for confirming cuts. It would also serve only a sensor with no noise, which no real node has.

## Sharing turns

| `inband` | Wake-ups a second | CPU | `misplaced_pct` |
|---|---|---|---|
| As it was | 400 to 460 | | 1.74, 1.76 |
| Agents' timers may be 3 ms late; 8 ms | 310; 270 | −6%; −10% | 1.75; 1.76 |
| Deaf for 5 ms after each grant, with timers as late; 10 ms | 280; 170 | −12%; −23% | 1.77; 1.84 |
| Deaf only while a timer is within 6 ms, with timers as late; 10 ms | 250; 170 | −18%; −22% | 1.73; 1.76 |
| **Within 10 ms, and timers 5 ms late** | 180 | −23% | 1.74 |
| Within 16 ms, and 8 ms late | 140 | −30% | 1.80 |

Going deaf after a grant adds a turn whenever nothing follows it, and on `ideal` devices it cost 3% more. Sleeping only up to a timer that is set anyway never adds one. It also feeds itself:
grants that are read together land together, and that landing is the next timer. A write still lands exactly when its device says. Managers save 3 to 5% too, since they wake agents less.

On `huge-peak`, alone on 32 cores, alternately on three fresh seeds:

| | Cores of agents | `misplaced_pct` |
|---|---|---|
| No doze | 9.86, 9.99, 9.92 | 2.22, 2.36, 1.96 |
| Doze | 8.31, 7.74, 8.12 | 2.13, 1.96, 2.02 |

The host took its cores away for much of the first two pairs, so the scores show only that nothing large is lost. The simulator gives each node its own process, and so has no doze.

## A real node

An agent and a guard watched a tree of plain files with a sample every 100 ms. Three of each build ran side by side for 20 s.

| | Agent: wake-ups a second | % of a core | Guard: wake-ups | % of a core |
|---|---|---|---|---|
| As it was | 63 | 0.45–0.46 | 181–203 | 0.79–0.81 |
| Raw calls on the guard's socket (9229c351) | 23–24 | 0.35–0.40 | 172–187 | 0.78–0.83 |
| The hardware only in the first status (5fd7fda6) | 22–25 | −3% | 156–183 | −8% |

It was not timers that roused the runtime's monitor, as we had thought, but each ordinary read and write. **The guard now disturbs a job far more than the agent does.**
It keeps a thread for each call that may block, and they probably wake each other. Nothing was tried there, since those threads are what keeps the floor on time. [Later](quiet-samples.md#a-real-nodes-guard), a timer slack saved two fifths of its wake-ups.

## Wrong guesses

- I expected the gain from a smaller agent and from skipping samples. Once lines are fetched ahead their number hardly matters, and a sample's step is the cheapest thing that an agent does.
- The first huge pages seemed to gain 5%. `AnonHugePages` then showed that most processes had none, since a small heap never reaches the marked stretch.

**What is left** is flat. On `ideal` devices parking and sending are a fifth, taking in grants a quarter, steps a quarter and the simulated devices a sixth.

## Against the release

Alternately with f1db4f7 on `huge-peak`, alone on 32 cores, on three more seeds. The build, d0c72f84, has the [managers' changes](managers-cpu.md) too.

| | Cores of agents | `misplaced_pct` |
|---|---|---|
| f1db4f7 | 11.85, 11.13, 11.49 | 2.37, 1.91, 2.06 |
| d0c72f84 | 7.22, 6.94, 7.18 | 1.79, 1.76, 1.88 |

That is 0.62, and **the must of 0.6 is missed.** One run of `giant-day` still filled its cores, 16.2 of them with agents. It misplaced 2.57% and broke `reuse`, so it is no better. Its devices are `ideal`, and get no doze.
