# What a node costs its manager and its agent

**Problem.** 100,000 nodes took 8 cores of managers and 11 of agents, so 250,000 did not fit one machine. The aim was 0.6 of each. **It was missed: 0.91 and 0.93.**

Profiles are flat. An agent's step took about 5 µs, nearly all of it waiting for some thirty lines of memory, one after another.

## Each change by itself

Real processes played a 45 s day with `inband` devices, racks and rows, on 2,000 or 5,000 nodes with 500 to an agent. Rivals ran at the same time on a busy machine, once each.
Equal builds differed by about 1%.

| Change | Managers | Agents | Kept |
|---|---|---|---|
| Look only at the devices and agents that are due (91028207) | | −13% | yes |
| Fetch an agent's and a device's whole state at once (f16e077c) | | −8% | yes |
| The same with the prefetch instruction (3dfa06d2) | | −6% more | no: it is assembly |
| And fetch the next agent meanwhile | | +1% | no |
| Huge pages for the heap | −5% | −4% | no: Go has no way to ask for them |
| An agent's turns 2; 5; 8 ms apart | | 0; −4%; −10% | no: 8 ms misplaced 0.13 more |
| No look at the device as a grant comes, and an extension at once (95f23dcf) | | −3% | half: the seeds' checker refused the extension |
| The replay window beside its key | −1% | −1% | yes |
| SipHash for reports and grants (28c64d8b) | −7% | −6% | yes |
| Varints a word at a time (046b01d4); then with short cuts for one and two bytes | 16% slower in a benchmark; −1% | −2% | no |
| Sets and alarms in place of sweeps (fb18cda7) | −12% | | yes |
| Raises ranked by one number, and fewer passes for alarms | about −8%, from two different runs | | yes |
| Members in one array, with their leases, each fetched at once (af998cb5) | −3% | | yes |
| A number in place of two of the three searches for a name (2c54b0d7) | −3% | −1% | yes |
| Straight-line guesses for a level (78ba5ddc) | −1% | | no |
| Try the end of that search first (b554fa07) | −5% | | yes |
| Steps of 1/36, not 1/100 (cdbd6678) | −8% | −9% | for large managers only: it misplaces 0.04 to 0.08 more |
| A manager's turns 5 ms apart, not 2 | −6% | −2% | no: it [delays every handover](managers-cores.md) |
| Forecasts by a network in the manager, which came meanwhile | +40% | +5% | yes, for the score |

Before that last row, the rows multiply to about 0.6 for managers and 0.7 for agents. Forecasts are now 30% of a manager that keeps up, and agents report more often.
An agent's time is 16 to 27% fetching memory, 12 to 22% system calls, and 17 to 24% `look`.

**Wrong guesses.** I expected wake-ups to be a third of an agent, and they were a tenth. I expected the level's search to be slow for its number of guesses, but
most searches could not reach their budget at all. And coarse steps seemed to misplace a fifth less, until I saw that the two files were different days.

**A fixed layout** for reports and grants was not built [until later](managers-cpu.md). Coding is 9 to 12% of a manager, which bounds the gain. It would need a second codec for as long as older peers run, and longer messages.
The quicker tag needed no second layout, so each end simply answers as it was spoken to.

## Several sockets for a burst

5,000 nodes with their own addresses on `ideal` devices, before the forecasts. The trial split each batch of 32 or more datagrams over four threads and sockets.

| | Cores of managers | `misplaced_pct` |
|---|---|---|
| One manager | 0.28, of which system calls are 43% | 1.26 |
| One with four senders | 0.35 | 1.24 |
| Two managers | 0.31 | 0.96 |

A second manager shares all the stages and needs no code, so a manager stays one thread.

## One node to an agent

Such an agent wakes 40 times a second and takes 0.18% of a core, as before. Half of the wake-ups are the Go runtime's monitor, which every timer rouses. [Later](agents-turns.md#a-real-node) that proved to be the wrong cause.

## The auditor

The ideal's solver keeps one fraction for each circuit and class, deltas are sorted by radix, and each node's next level is fetched in a batch. On a heavy day of 100,000 nodes,
solving fell from 26 to 17 s of CPU, sorting from 13 to under 3, and reading levels from 20 to 12. The whole fell only from 131 to 109 s, and from 35 to 29 s on six busy cores. Parsing the rows is 25 s of that.
