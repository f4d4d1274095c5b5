# The least work for a node

**Problem.** Managers took 71 µs a second for each node on `huge-peak`, against a floor of 8, and 12 of the 32 cores on `giant-day`. [Small changes](managers-cpu.md) had stopped paying,
so the aim was to halve that by dropping work that changes nothing. **It was missed: there was little such work, and the changes below come to about an eighth.**

## What a node costs

A build of fe618eee with counters played each day once on 32 cores. The counters took about 2% themselves.

| For each node and second | `huge-peak` | `giant-day` |
|---|---|---|
| Reports | 4.2 | 4.0 |
| Grants; those that change no setting | 4.3; 1.8 | 4.2; 2.0 |
| Datagrams, each way | 0.7 | 0.6 |
| Forecasts | 2.5 | 2.2 |
| Reviews of its need; looks at its share; alarms | 3.7; 6.0; 1.1 | 2.8; 4.4; 1.1 |
| Part of the time: forecasts; system calls; fetching; sealing and opening | 22%; 13%; 9%; 9% | 25%; 12%; 10%; 11% |

The grants that change nothing answer renewals, which the promised times fix. In the simulator, 30 to 35% of forecasts changed no want, but no simple sign told those from the others.
On `inband`, a fifth of the reports were acknowledgements that freed nothing.

## Each change by itself

Real processes played 45 s with one manager: 5,000 `inband` nodes in racks and rows, and 4,000 `ideal` ones, 500 to an agent. Rivals ran at the same time on the same eight cores
of an overloaded AMD EPYC machine, once each. The roots, which no row changes much, differed by up to 2%, so every figure is weak.

| Change | Managers: `inband`; `ideal` | Agents | Kept |
|---|---|---|---|
| A forecast goes on from its job's last, in all three layers | 0; −1% | | no |
| Newton's method for the median, and a short exponential (ad006afc) | −3%; −3% | | yes |
| Going on in the first layer only, with the moved rows found through a word of signs (f37ededb), against the first row | −1%; −1% | | yes |
| No acknowledgement that frees nothing (111e7ea6) | −3%; `ideal` has none | −3% | yes |
| A member holds its ten short lists (1b34298d) | −3%; −3% | | yes |
| Segmentation offload (aa0069f8) | −2%; −4% | −3%; −4% | yes |
| No garbage from a batch, or from a list that keeps outgrowing its room (9388babc) | −2%; −2% | −1% | yes |
| Walk the leases only once one may have run out, and one list of limits for a circuit (4a984286) | 0; −1% | | no |
| The networks in whole numbers, three to a word (508f5172) | 1.45 µs for 1.6 in a benchmark | | no |

The last row but one gives the simulator's traces to the byte. Eight days of each shape, with 1,600 nodes, misplaced 1.576 and 0.338 before the first four rows, and 1.578 and 0.340 after.

**Going on from the last forecast.** Of 129 inputs, 80 to 100 are not zero. About 60 differ from those of the job's last forecast, and 30 by enough to matter. Judged by the exact forecast,
the level then loses under 0.0002 of the range, where a write is priced at 0.0025. In the later layers about as many inputs move as are not zero, so those run whole.

**One forecast for nodes that are alike** was tried on 390,000 recorded forecasts. A node took the outputs of the nearest of its job's last four, on its own anchors.

| Forecasts spared: `inband`; `ideal` | 25%; 32% | 65%; 66% | 88%; 85% |
|---|---|---|---|
| Mean loss, in parts of the range | 0.0002; 0.0001 | 0.0024; 0.0007 | 0.0070; 0.0021 |

At an equal loss that saves no more than going on does, and each comparison costs as much as three rows. It was not built.

**Acknowledgements.** An agent that owed one sent it whenever a newer grant had settled. So a cut was answered at once, with the number of the renewal before it.
Reports fell from 5.1 to 4.1 a second on the days of 1,600 nodes.

**Segmentation offload** needs equal lengths, so datagrams are padded. The release would count padding as a malformed message, and is sent none. It saves nothing where each node has its own address.

## Fewer forecasts and renewals

These are the same sixteen simulated days. None was kept, and their CPU was not measured.

| Option | Forecasts a second | `misplaced_pct` |
|---|---|---|
| None | 2.25; 2.78 | 1.575; 0.336 |
| A held node gets one in 4 s, and none as it becomes pinned | 2.07; 2.66 | 1.579; 0.336 |
| A node is steady after 0.5 s, not 4 | 2.02; 2.59 | 1.593; 0.350 |
| A turn always puts forecasts off | 2.25; 2.77 | 1.575; 0.351 |
| Inputs get 2.5 times the slack | the same | 1.571; 0.339 |
| An acknowledgement renews a grant that is 250 ms old | 0.1 fewer reports, and 0.15 more grants | 1.573; 0.340 |

The second and fifth rows look free on these days. By the profile each is worth 1 to 2%, too little to test `reuse` again on all shapes and devices.

## The result

fe618eee and a7de5f04 ran side by side in the same way, on three fresh seeds. The later build also has other changes, to agents, roots and the policy. These are not runs on an idle machine.

| A manager's µs a second for each node | fe618eee | a7de5f04 | Ratio | `misplaced_pct` before | after |
|---|---|---|---|---|---|
| 5,000 `inband` | 49, 52, 46 | 44, 45, 41 | 0.88 | 2.08, 1.99, 2.78 | 1.98, 1.85, 2.63 |
| 4,000 `ideal` | 57, 58, 50 | 50, 51, 45 | 0.88 | 0.76, 0.72, 0.97 | 0.66, 0.70, 0.70 |
| The same with own addresses | 75, 76, 62 | 72, 74, 61 | 0.97 | 1.44, 1.32, 2.94 | 1.04, 1.20, 1.66 |

**With own addresses, two runs of three missed the bound of 70,** and all missed the aim of 45. Half of that time is in the kernel, for 9 to 10 datagrams a second.

## Wrong guesses

- **A message costs its share of the total.** A fifth fewer reports saved 3%, which is 2 µs each where the mean is 7. The rest presumably goes with what a message changes, and with cold caches after each sleep.
- **Three products in one multiplication would triple the network's speed.** Go spills eight sums from its registers, and scaling and unpacking take what four sums save.
- **Skipping half the rows would halve the network.** Finding them took most of that back.
- **A change that leaves the scores alone leaves the tests alone.** One case of `TestARiseWithNoNoticeIsServedInTimeWithNoFlag` failed. It broke `reuse` on 6 of 300 of the simulator's seeds before these changes, and on 8 after.
  On its own seed, a probe's pinned readings had lifted the level that they were then compared with. 83129851 mends that. **Six other seeds still break it,** and were not traced.
