# Do fewer grants make a manager cheaper, or a full machine's score better?

No. Sending 6% fewer datagrams saved no CPU, and writing 10% fewer settings gained no score. **Both aims are missed, and nothing here was kept.**

| | Aim | Stands at | What is in the way |
|---|---|---|---|
| A manager's µs a second for a node with its own address | 62 | 96 to 105, on 6,400 nodes | The kernel takes 41, and the other 59 are spread over many small parts |
| `campus-peak`, `misplaced_pct` | 3.0 | 4.9 to 5.5 | It would use about 44 cores, and has 32. All the savings below together give a small hall 0.2 |

Real processes ran on a few cores of a busy AMD EPYC machine, which has no performance counters. Equal builds side by side differ by about 2% in CPU. On full cores their scores differ by 0.3 or more.
Four trials on `campus-peak` itself were void, since the host took 12 to 15 of the 32 cores away. So every trial here is on a smaller day, and the campus's figures are eaa75b69's, on seeds 27011 to 27013.

## The bug fixes cost nothing

0.6.0 and eaa75b69 played a peak day of 6,400 `inband` nodes with own addresses, side by side on four cores.

| Three seeds | 0.6.0 | eaa75b69 |
|---|---|---|
| A manager's µs a second for a node | 90, 89, 90 | 92, 90, 88 |
| An agent's | 108, 101, 102 | 111, 104, 101 |
| Roots' cores | 0.46, 0.47, 0.43 | 0.46, 0.47, 0.44 |
| `misplaced_pct` | 3.53, 2.80, 2.51 | 3.16, 3.15, 2.48 |

## Where a manager's time goes

This is one `perf` profile of 8,000 such nodes under two managers, with cores to spare. A node cost 100 µs a second, with 8.5 datagrams.

| Part | µs |
|---|---|
| Sending: the sender's side | 17 |
| Sending: the receiver's side, which on loopback runs in the sender's time | 16 |
| Receiving; other system calls | 4; 3 |
| The estimator: its networks; the rest | 6; 8 |
| The rest of the passes | 11 |
| Fetching nodes from memory | 7 |
| Seals and coding | 6 |
| Leases, tallies, summaries and all else | 20 |
| Go's collector and scheduler | under 1 |

**So 62 would leave 21 µs for what now takes 59.** The limit of 31 is under the kernel's part alone. It was counted from a benchmark that sends without pause.
Looking up the route is about 2 of the 17, which bounds what connected sockets could gain, and they would end the batching. They were not built.

## Which datagrams are needless?

These were counted in the simulator on such a day, for each node and second.

| Grants | | Reports | |
|---|---|---|---|
| Answers that change nothing | 1.6 | Renewals | 1.8 |
| Cuts; those under 20 W | 1.6; 0.45 | Acknowledgements that free watts | 1.2 |
| Raises; those that are a piece of a larger one | 1.6; 0.45 | News alone | 0.6 |

The promised times fix the renewals. But 1.9 of the 3.2 changes come within 150 ms of the node's last, and that looked like waste.
Each row below is by itself, and is the mean of two simulated days of 4,000 nodes, with the steps of a manager of 4,000. Scores move by about 0.02 by chance.

| Change | Datagrams | `misplaced_pct` |
|---|---|---|
| None | 8.9 | 1.57 |
| A change waits until the last has landed | 8.7 | 1.57 |
| A cut waits until it has cost 1 J; 2.5 J | 8.2; 7.8 | 1.58; 1.59 |
| A raise waits until it has cost 1 J | 8.5 | 1.61 |
| **A cut of up to 42 W waits 250 ms, and one twice as large a quarter as long** | 7.4 | 1.60 |
| The same, up to 400 ms | 7.3 | 1.67 |
| Steps half as wide again | 8.5 | 1.61 |
| Pieces of raises twice as large | 8.8 | 1.60 |
| Turns 5 ms apart, not 2 | 8.7 | 1.61 |
| News asks for a renewal after 430 ms, not 350 | 8.8 | 1.58 |

A waiting cut is cheap, since its node mostly still draws the watts. So the row in bold was built, as "Let a busy manager's slight cuts wait for the node's next grant". **It lost on real processes.**

| Two seeds, side by side | A manager's µs: without; with | Datagrams | `misplaced_pct` |
|---|---|---|---|
| With cores to spare | 100, 98; 103, 99 | 8.5, 8.2; 7.9, 7.7 | 2.18, 1.84; 2.02, 1.87 |
| On full cores | 72, 73; 75, 77 | 7.2, 7.4; 7.1, 7.2 | 3.09, 3.21; 3.20, 2.86 |

Real managers already make fewer small changes than simulated ones, presumably since a swing sets a pace. And a cut that waits needs an alarm, which fetches its node from memory once more.
Anyone who takes it up again must look at jobs' maximums, which a node's next acknowledgement is taken to confirm. That was not tested.

## What a full machine loses

One hall of 24,000 nodes played a peak day, once on seven cores and once on three. Three is the campus's share.

| | `misplaced_pct` | In a quiet second | In the worst second | Managers' µs; agents' | Roots' cores |
|---|---|---|---|---|---|
| Seven cores | 1.76 | 0.3 to 0.5 | 5.4 | 70; 70 | 0.88 |
| Three, while profiled | 3.72 | 0.4 to 0.6 | 15.6 | 41; 48 | 0.71 |

So the loss is in the swings, and the first row's costs would come to 44 cores for 250,000 nodes. In the second row, a third of an agent's time is fetching from memory, and an eighth its simulated hardware.
A manager's is 21% the estimator, 13% the other work of passes, and 12% each fetching, seals and the kernel. A root's largest parts are the leader's step and the replica's, with 14% each.

The trials below had 14,000 nodes on two cores of their own. With no change, one file gave 3.92, 3.50 and 3.59. Each change played that file once, so none of them is beyond chance.

| Change | `misplaced_pct` | Other effects |
|---|---|---|
| A manager's turns 8 ms apart | 3.94 | |
| An agent dozes for 25 ms, not 10 | 3.86 | Agents −5% |
| A pace begins at waits of 25 ms; no pace from pings | 4.16; 4.00 | |
| No inertia; three times as much | 3.79; 3.53 | |
| Forecasts rest three times as long under a pace | 3.47 | |
| The widest steps | 3.38 | |
| Pieces of raises over three times as large | 3.60 | |
| Slight cuts wait | 3.72 | |
| Managers at the agents' priority; at the roots' | 3.77; 3.59 | |
| One thread for each root | 3.56 | Roots −11% |
| A leader's patience of 11 ms, not 3 | 3.50 | Roots −8%, also in three later pairs |

The six that save work by rule were then tried together: inertia, rests, steps, pieces, slight cuts and patience. They gave 3.49, 3.33, 3.07, 3.26, 3.26 and 3.52, beside 3.59, 3.54, 3.68, 3.41, 3.18 and 3.82. That is 0.2 better,
for several rules that each cost an idle machine some score or some delay.

Steps and pieces were built for enclaves that keep needing a pace, as "Save grants between swings where a pace keeps coming". In four pairs it wrote 8 to 18% fewer settings.
In six it misplaced 3.27, 3.08, 3.39, 3.15, 3.50 and 3.60, against 3.05, 3.41, 2.94, 3.26, 3.38 and 3.63. It was taken out.

## Changes that alter no result

The first two ran beside the unchanged build, with 6,400 nodes with own addresses, on three seeds.

| Change | Managers' µs | Agents' µs | Roots' cores |
|---|---|---|---|
| None | 105, 96, 96 | 119, 107, 110 | 0.53, 0.49, 0.51 |
| A build guided by a profile of all three roles | 104, 98, 96 | 121, 112, 112 | 0.53, 0.50, 0.51 |
| An agent fetches 224 bytes less ("Keep a device's test apart from what each sample fetches") | 104, 98, 95 | 117, 110, 109 | 0.53, 0.49, 0.50 |

`GOGC=400` took a hall's roots from 0.70 cores to 0.68, in one pair.

## Wrong guesses

- **CPU follows the number of datagrams.** With 6% fewer of them, `sendmmsg` took about 3% less, and the rest of the manager about 5% more.
- **The simulator's savings would carry over.** It promised 17% fewer datagrams, and real processes gave 6%, or 2% on full cores.
- **Longer turns help a full machine.** They won twice while rivals shared cores, and not once each had its own. A variant that takes more CPU takes it from its rivals.
- **The best of several single runs shows a gain.** The widest steps were chosen that way.

## What is left

A member is 3,216 bytes and an agent 2,752, and each is fetched whole for most messages. Halving both might save 5% of a manager and 10% of an agent, by the profiles. It means taking both apart, and would meet neither aim.
On real nodes the agents' 12 cores are not the cluster's to pay. [Separate machines](large-days.md#the-answer) misplaced 1.9% on a peak day without halls.
