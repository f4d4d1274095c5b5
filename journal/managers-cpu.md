# A large manager's CPU

**Problem.** A manager of 5,000 nodes took 0.91 of the CPU of f1db4f7, and the aim was 0.6. A node exchanges about nine messages a second, and each
cost 9 µs in all, against a floor under 1. [The first attempt](cost-of-a-node.md) had left a flat profile: forecasts 16%, sending 15%, opening
and sealing 14%, fetching memory 11%, the search for a level 7% and summaries 7%.

## Each change by itself

Real processes played a 45 s peak day of 5,000 `inband` nodes in racks and rows, with one manager and 500 nodes to an agent. Rivals ran at the same time on
an overloaded AMD EPYC machine, most of them twice. Equal builds differed by up to 2%, so a row of 2% or less rests on the profile. The machine has no
performance counters.

| Change | Managers | Kept |
|---|---|---|
| A network's sums stay in vector registers (3c67786f) | −3%; the network takes 0.5 µs for 1.1 | no: it is assembly |
| Huge pages for the heap (53797ece) | −1% | yes |
| The prefetch instruction in place of loads (44dd3f45) | −6% with the row above; agents −3% | no: it is assembly |
| Each node is fetched while the two before it are served (be736536) | −1% | yes |
| The same without fetching its lists | +4% | no |
| Also fetch its places in the enclave's arrays | +1% | no |
| Do not fetch again a node that has just reported | +3% | no |
| A small move of the level looks only at the nodes whose turn it is (654cbff6) | −2% | yes |
| Varints in runs, with no branch on their lengths (d1573b0f) | none in a benchmark | no |
| A fixed layout, behind a cursor | a benchmark went from 0.93 to 0.68 µs | no |
| A fixed layout, at constant offsets (4636eb40) | −2%; agents −4%; the benchmark takes 0.35 µs | yes |
| A table of hints before the map of names (ea016ba3) | −2% | yes |
| Fetch ahead for alarms and counters (889db4c7), and a list of the open questions (444d54f7) | −4% together; they were not run apart | yes |
| A curve is worked out only once its drift may be news (d18b4123) | −2.5% in the profile, and nothing in the total | yes |
| A waiting raise keeps its node's limits | −0.5% in the profile | yes |
| A forecast's quantiles with one division for two | −0.7% in the profile | no: it changes the last bits |
| Fetch ahead in a job's census | none | no |
| Profile-guided compilation | +3% | no |

No kept row changed the simulated score. The first and the one for the level give the same results to the bit.

**Assembly** was refused the first time. It came back as two routines of about 50 lines together, and went again: the system is to be written in Go, even where another language would be faster.
The other rows, and the runs below at d0c72f84, were measured with both routines in place. The network now adds four rows at a time in plain Go, with the same sums to the bit. Go offers neither a prefetch nor vectors without an experiment's flag, and the library loads and stores the sums for every row.

**The fixed layout** needed no negotiation, since a peer that knows the quick tag knows it too. A number that is too wide sends that one message
the old way, so the widths limit nothing.
Revisions first had five bytes. A recovery's revision is the date times 100,000, so a restored cluster packed nothing ever after, and nothing showed it. They now have seven.

**The level.** A node's turn at a step follows its place, so a move by a part of a step concerns one run of neighbours. That removed 70% of the
shares that were worked out, but only a quarter of the search. The rest is each rack's own setting up, at every trial.

## Fewer messages and fewer turns

These trade score for CPU. Scores are simulated, and repeat to about 0.05 on `inband`. The `ideal` day has 4,000 nodes.

| Option | Managers | `misplaced_pct`: peak day; `ideal` day | Kept |
|---|---|---|---|
| Turns 4; 6 ms apart, not 2 | −4%; −7% | +0.03, +0.08; not run | no |
| Turns 5; 10 ms apart, on an earlier build | −7%; −15% | +0.13, +0.25; +0.12 at 5 ms | no |
| An enclave's passes 10 ms apart | −3% | +0.09; +0.03 | no |
| Steps of 1/24, not 1/36 | 3%; 3% fewer messages | +0.01; +0.07 | no |
| A want does not fall by under 1% of the range | 4%; 4% fewer messages | +0.01; +0.02 | no |
| The same under 0.5% | −4%, and −3% in a second run; agents −5% and −3% | +0.01; +0.01 | where devices must settle |

The last row looked free on both days. But of 80 runs of swinging loads on `ideal` devices, 14 broke `reuse` with it and 11 without, and one file went from
none of eight seeds to three. A limit of 0.2% broke 15. On `inband`, 16 of 438 runs broke it, and 19 without; on `bmc`, 3 and 4 of 219.

What is left on the peak day, for each node and second, is 1.6 renewals, 1.3 grants that follow the level, 1.1 acknowledgements and 1.1 reports of news.

## Wrong guesses

- **Fetching ahead would hide a tenth.** The fetch fell from 11% to 2% of the profile, and the total by 1%: the waits moved to whatever came next. Two
  further tries to fetch more cleverly both lost. Why is not known, for want of counters.
- **The code was short of inlining.** Profile-guided compilation inlines much, and made it slower.
- **Varints were slow for their branches.** They were slow for their number. Only constant offsets removed the work.

## Own addresses

With an address for each node, the kernel is 56% of a manager. Sending is 46%, and half of that is the receiver's side, which on loopback runs in
the sender's time. None of the changes above touches that part, and only fewer messages can.

## The result

d0c72f84 and f1db4f7 ran alternately on 32 idle cores, on seeds 81741 to 81743. The first run of f1db4f7 waited 176 s for its host. **The aim of 0.6 was missed.**

| | f1db4f7 | d0c72f84 | Ratio |
|---|---|---|---|
| `huge-peak`, cores of the managers | 7.75, 7.71, 8.08 | 6.06, 5.73, 6.14 | 0.76 |
| its `misplaced_pct` | 2.37, 1.91, 2.06 | 1.79, 1.76, 1.88 | |
| 4,000 `ideal` nodes with own addresses, µs a second for each, one run | 70 | 70 | 1.0 |
| their datagrams a second | 8.2 | 9.5 | |

With own addresses nothing was gained, since the new controller sends more. On the overloaded machine that was 86 to 88 µs against 77 to 81, in four runs each.
f1db4f7 had a patch that gives each node a socket.

One `giant-day` misplaced 2.57% and broke `reuse`, which is no better than before. Managers took 11.1 cores and agents 16.2, so the machine was still full. A manager that
is short of CPU sets a pace, and presumably the saving went into a shorter pace. That was not traced. At the 51 µs a node that a small day of this kind takes, its managers would need 13 cores.

## Not done

- A walk over all leases, ten times a second, takes 1%. Knowing the first expiry would spare it, for a dozen more lines in the lease kernel.
- Segmentation offload might save 3% where hundreds of nodes share an address, and nothing on a real machine. It [came later](least-work.md).

## Without assembly

c404dbf3 and f1db4f7 played `huge-peak` alternately, on seeds 93151 to 93153 and 32 cores. The host made the first run of f1db4f7 wait for 130 s.

| | f1db4f7 | In Go alone | Ratio | Ratio at d0c72f84, on other seeds |
|---|---|---|---|---|
| Managers' cores | 7.94, 8.77, 8.26 | 7.36, 8.06, 7.00 | 0.90 | 0.76 |
| Agents' | 11.91, 12.63, 11.97 | 8.25, 8.79, 7.77 | 0.68 | 0.62 |
| Roots' | 3.43, 3.15, 3.26 | 2.14, 2.22, 2.05 | 0.65 | 0.60 |
| `misplaced_pct` | 2.47, 2.51, 2.10 | 2.08, 2.23, 2.03 | 0.90 | 0.86 |
| `start_ms` p99 | 2,540, 2,250, 2,830 | 1,600, 2,570, 2,690 | | |

That is a larger loss than the two routines' own rows suggest. The roots, which never had them, lost too, so part of it is the seeds or the host. Fetching ahead was tuned for a prefetch that
does not wait, and was [tuned again](fetching.md) later.
