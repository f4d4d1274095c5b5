# What to compare with

**Problem.** "0.5% misplaced" says nothing alone, and a rival that is set up badly makes anything look good. The published
controllers cannot be run on simulated devices, so `cmd/baselines` models their style. The first models wrote at once and read exactly,
which says nothing of `inband` or `bmc`. They now drive the same devices as wattlease, and like it raise a node only into watts that
have settled. They keep every other advantage: no network, no faults, a fresh sample at each poll, raises at the instant that cuts
have settled, spare watts handed out in advance, and tuning on the very scenario that is scored.

`misplaced_pct`, as the median and range of workload seeds 101 to 105:

| | equal split | 1 s poller | 3 s and 9 s poller with priorities | 1 s poller with priorities |
|---|---|---|---|---|
| `inband-day` | 8.50 (8.23–8.96) | 7.13 (6.42–7.90) | 5.27 (4.49–5.28) | 4.18 (4.06–4.71) |
| `mixed-day` | 10.21 (9.97–10.46) | 8.76 (8.53–8.80) | 6.36 (5.66–6.82) | 5.62 (5.21–5.96) |
| `bmc-day` | 8.64 (8.11–8.96) | 7.84 (7.60–8.17) | 6.16 (5.73–6.29) | 5.79 (5.39–6.05) |
| `rough-day` | 8.90 (8.73–9.31) | 7.12 (6.40–7.68) | 4.93 (4.68–5.38) | 3.40 (3.08–3.66) |
| `halcyon-day` | 8.63 (7.94–9.00) | 6.81 (6.23–7.37) | 4.68 (4.48–5.29) | 3.17 (3.11–3.71) |

With every job made normal (`--no-priorities`):

| | equal split | 1 s poller | 3 s and 9 s poller with priorities | 1 s poller with priorities |
|---|---|---|---|---|
| `inband-day` | 4.48 (3.97–5.09) | 3.29 (2.73–3.49) | 3.85 (3.38–3.95) | 3.29 (2.73–3.49) |
| `mixed-day` | 5.42 (5.17–5.75) | 4.29 (3.96–4.92) | 4.75 (4.46–4.95) | 4.29 (3.96–4.92) |
| `bmc-day` | 4.75 (4.16–5.14) | 4.08 (3.54–4.17) | 4.18 (3.64–4.31) | 4.08 (3.54–4.17) |
| `rough-day` | 4.34 (3.94–4.81) | 2.49 (2.42–2.65) | 3.76 (3.41–3.79) | 2.49 (2.42–2.65) |
| `halcyon-day` | 4.20 (4.03–4.48) | 2.49 (2.45–2.78) | 3.63 (3.52–3.74) | 2.49 (2.45–2.78) |

The last column matches no published system. It is there because the two that do each lack one thing, speed or priorities, and the fair
question is what polling reaches with both. It is the figure to beat.

## Against an independent model

The project started from another model of the same devices, in 10 ms steps and on other seeds:

| | its equal split | ours | its 1 s poller with priorities | ours |
|---|---|---|---|---|
| `inband-day` | 8.58 | 8.50 | 4.03 (3.86–4.20) | 4.18 |
| `mixed-day` | 10.25 | 10.21 | 5.65 (5.53–5.99) | 5.62 |
| `bmc-day` | 8.55 | 8.64 | 5.94 (5.34–6.39) | 5.79 |
| `rough-day` | 8.37 | 8.90 | 3.55 (3.41–4.10) | 3.40 |
| `halcyon-day` | 8.81 | 8.63 | 3.66 (3.53–4.07) | 3.17 |

The pollers' ranges overlap on every day. Ours is the stronger rival on all but `inband-day`, where it is 0.15 weaker.

## What tuning chose

- With priorities, the best poller took a margin of 2.5% of the range in all 25 runs, and never raised a throttled node by only 10%:
  with one try a second there is no time to probe.
- On `bmc` it heeds the highest reading of the last 4 s in four seeds of five, as the other model's does. On `ideal` it heeds only the newest.
- Priorities gain the 1 s poller 2 to 3.7 points. Without them, slow hardware leaves polling little: 4.08 against an equal split's 4.75 on `bmc`.

A full grid has 75 tunings. The search changes one value at a time until none helps, which plays a fraction of them and may stop short
of the best. A day of 9,600 nodes takes about 105 s of CPU for all four models.
