# The baseline, and every run against it

**Which commit.** Timing was against `3be0425`, an early commit that runs the whole job. It was meant to get the tag `baseline`, but
in a fresh clone on 2 cores it fails two tests: its lab recorded each of its own requests twice. So do the three later commits that were
tried, the last being the parent of the fix. **The tag is on `8671343`**, the fix. There `demo --for 10s` and `go test -race ./...` pass on 2 cores,
and the checked-in scenarios pass their audits: `small-day` 0.40% misplaced, `big-job-ends` 0.21%, `halcyon-day` 0.38% (one run each, on a busy machine).

The two are not the same in speed: the tag already has some of the work on the cost of a commit. Every gain below is over `3be0425`,
except in the last section.

**Method.** 32 cores of AMD EPYC that ran nothing else, loopback, seeds 101 to 103. The two commits ran alternately on the same seed.
A scenario with no `3be0425` row ran on the later commit alone, as did `8e1420f`. Work went on meanwhile, so the later commit differs
between groups. No run was dropped or repeated. [Performance](../docs/performance.md) has the commands.

Times are in ms. Cores are for the whole role. Every audit passed except where the table says so.

| Scenario | Commit | Seed | Misplaced % | Stranded % | Reuse max | Start p99 | Lower | Floor drops | Spread W | Leader | Roots | Managers | Agents |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| halcyon-day | `3be0425` | 101 | 0.360 | 0.263 | 35 | 160 | - | 0 | 68 | 0.88 | 2.53 | 3.18 | 5.67 |
| halcyon-day | `3be0425` | 102 | 0.379 | 0.276 | 30 | 160 | - | 0 | 80 | 0.87 | 2.51 | 3.25 | 5.75 |
| halcyon-day | `3be0425` | 103 | 0.354 | 0.253 | 61 | 160 | - | 0 | 84 | 0.86 | 2.46 | 3.05 | 5.51 |
| halcyon-day | `11681e4` | 101 | 0.332 | 0.236 | 29 | 80 | - | 0 | 76 | 0.43 | 1.02 | 2.99 | 5.06 |
| halcyon-day | `11681e4` | 102 | 0.370 | 0.266 | 31 | 70 | - | 0 | 89 | 0.46 | 1.11 | 3.26 | 5.53 |
| halcyon-day | `11681e4` | 103 | 0.347 | 0.243 | 106 | 70 | - | 0 | 89 | 0.48 | 1.14 | 3.29 | 5.63 |
| halcyon-day | `8e1420f` | 101 | 0.349 | 0.255 | 31 | 100 | - | 0 | 77 | 0.42 | 1.00 | 3.05 | 5.15 |
| halcyon-day | `8e1420f` | 102 | 0.372 | 0.271 | 27 | 70 | - | 0 | 90 | 0.43 | 1.02 | 3.16 | 5.34 |
| halcyon-day | `8e1420f` | 103 | 0.350 | 0.249 | 106 | 70 | - | 0 | 89 | 0.42 | 0.99 | 3.04 | 5.18 |
| 2 managers | `11681e4` | 101 | 0.553 | 0.401 | 119 | 120 | - | 0 | 102 | 0.35 | 0.91 | 1.64 | 4.55 |
| 2 managers | `11681e4` | 102 | 0.619 | 0.451 | 110 | 110 | - | 0 | 120 | 0.37 | 0.97 | 1.69 | 4.75 |
| 2 managers | `11681e4` | 103 | 0.586 | 0.425 | 152 | 140 | - | 0 | 120 | 0.40 | 1.06 | 1.73 | 5.06 |
| 1 manager, **failed** | `11681e4` | 101 | 1.154 | 0.871 | 309 | 450 | - | 0 | 189 | 0.32 | 0.88 | 0.99 | 3.65 |
| a kill every 15 s | `d9e7e3b` | 101 | 0.336 | 0.237 | 37 | 140 | - | 0 | 76 | 0.44 | 1.05 | 3.11 | 5.25 |
| a kill every 15 s | `d9e7e3b` | 102 | 0.372 | 0.264 | 29 | 70 | - | 0 | 91 | 0.47 | 1.10 | 3.30 | 5.62 |
| a kill every 15 s | `d9e7e3b` | 103 | 0.338 | 0.236 | 100 | 70 | - | 0 | 89 | 0.43 | 1.02 | 3.06 | 5.22 |
| churn | `3be0425` | 101 | 0.472 | 0.352 | 51 | 190 | - | 0 | 89 | 0.97 | 2.81 | 3.51 | 6.17 |
| churn | `3be0425` | 102 | 0.488 | 0.356 | 31 | 170 | - | 0 | 97 | 0.95 | 2.75 | 3.67 | 6.42 |
| churn | `3be0425` | 103 | 0.465 | 0.353 | 54 | 230 | - | 0 | 82 | 0.97 | 2.80 | 3.53 | 6.24 |
| churn | `d9e7e3b` | 101 | 0.405 | 0.301 | 54 | 120 | - | 0 | 93 | 0.48 | 1.14 | 3.46 | 5.73 |
| churn | `d9e7e3b` | 102 | 0.434 | 0.326 | 48 | 110 | - | 0 | 109 | 0.50 | 1.20 | 3.64 | 6.00 |
| churn | `d9e7e3b` | 103 | 0.420 | 0.307 | 47 | 150 | - | 0 | 86 | 0.48 | 1.14 | 3.44 | 5.71 |
| churn, fixed enclaves | `d9e7e3b` | 101 | 0.359 | 0.264 | 52 | 110 | - | 0 | 89 | 0.43 | 1.02 | 3.13 | 5.21 |
| churn, fixed enclaves | `d9e7e3b` | 102 | 0.388 | 0.286 | 42 | 150 | - | 0 | 105 | 0.48 | 1.15 | 3.42 | 5.73 |
| churn, fixed enclaves | `d9e7e3b` | 103 | 0.367 | 0.265 | 29 | 110 | - | 0 | 83 | 0.45 | 1.07 | 3.27 | 5.47 |
| huge-day | `3be0425` | 101 | 1.307 | 0.910 | 254 | 520 | - | 0 | 214 | 1.04 | 2.65 | 9.25 | 12.08 |
| huge-day | `3be0425` | 102 | 1.391 | 0.973 | 264 | 610 | - | 0 | 211 | 0.99 | 2.60 | 9.25 | 12.03 |
| huge-day | `3be0425` | 103 | 1.114 | 0.807 | 230 | 350 | - | 0 | 205 | 1.00 | 2.56 | 9.10 | 11.66 |
| huge-day | `fab1699` | 101 | 1.070 | 0.854 | 274 | 280 | - | 0 | 215 | 0.82 | 1.72 | 9.87 | 12.00 |
| huge-day | `fab1699` | 102 | 1.101 | 0.858 | 269 | 300 | - | 0 | 208 | 0.78 | 1.63 | 9.90 | 12.10 |
| huge-day | `fab1699` | 103 | 1.027 | 0.820 | 286 | 260 | - | 0 | 197 | 0.79 | 1.66 | 9.84 | 12.03 |
| big-job-ends | `3be0425` | 101 | 0.211 | 0.083 | 37 | 70 | 20 | 0 | 33 | 0.19 | 0.41 | 0.97 | 2.10 |
| big-job-ends | `3be0425` | 102 | 0.372 | 0.201 | 152 | 230 | 56 | 0 | 49 | 0.25 | 0.54 | 1.26 | 2.67 |
| big-job-ends | `3be0425` | 103 | 0.245 | 0.097 | 44 | 130 | 33 | 0 | 33 | 0.19 | 0.41 | 0.99 | 2.14 |
| big-job-ends | `a5ac48e` | 101 | 0.190 | 0.067 | 29 | 40 | 22 | 0 | 30 | 0.14 | 0.26 | 1.01 | 2.11 |
| big-job-ends | `a5ac48e` | 102 | 0.265 | 0.117 | 63 | 140 | 60 | 0 | 39 | 0.16 | 0.29 | 1.09 | 2.29 |
| big-job-ends | `a5ac48e` | 103 | 0.228 | 0.080 | 50 | 90 | 19 | 0 | 33 | 0.14 | 0.26 | 0.95 | 2.06 |
| unannounced | `3be0425` | 101 | 0.211 | 0.093 | 55 | - | - | 0 | 39 | 0.23 | 0.50 | 1.11 | 2.26 |
| unannounced | `3be0425` | 102 | 0.222 | 0.114 | 59 | - | - | 0 | 48 | 0.27 | 0.62 | 1.31 | 2.64 |
| unannounced | `3be0425` | 103 | 0.233 | 0.100 | 76 | - | - | 0 | 44 | 0.23 | 0.52 | 1.21 | 2.47 |
| unannounced | `a5ac48e` | 101 | 0.242 | 0.125 | 71 | - | - | 0 | 44 | 0.17 | 0.32 | 1.16 | 2.34 |
| unannounced | `a5ac48e` | 102 | 0.203 | 0.092 | 76 | - | - | 0 | 39 | 0.17 | 0.34 | 1.20 | 2.40 |
| unannounced | `a5ac48e` | 103 | 0.292 | 0.159 | 91 | - | - | 0 | 52 | 0.18 | 0.36 | 1.28 | 2.59 |
| manager killed | `3be0425` | 101 | 0.238 | 0.133 | 39 | - | - | 0 | 57 | 0.18 | 0.37 | 1.02 | 2.15 |
| manager killed | `3be0425` | 102 | 0.542 | 0.358 | 178 | - | - | 0 | 100 | 0.26 | 0.52 | 1.46 | 3.08 |
| manager killed | `3be0425` | 103 | 0.281 | 0.164 | 259 | - | - | 0 | 63 | 0.21 | 0.43 | 1.13 | 2.37 |
| manager killed | `a5ac48e` | 101 | 0.181 | 0.114 | 44 | - | - | 0 | 50 | 0.15 | 0.27 | 1.05 | 2.21 |
| manager killed | `a5ac48e` | 102 | 0.149 | 0.088 | 36 | - | - | 0 | 42 | 0.14 | 0.26 | 1.00 | 2.08 |
| manager killed | `a5ac48e` | 103 | 0.263 | 0.143 | 264 | - | - | 0 | 64 | 0.16 | 0.30 | 1.16 | 2.41 |
| leader killed | `3be0425` | 101 | 0.221 | 0.114 | 29 | - | - | 0 | 49 | 0.17 | 0.36 | 1.01 | 2.11 |
| leader killed | `3be0425` | 102 | 0.406 | 0.234 | 204 | - | - | 0 | 79 | 0.24 | 0.47 | 1.27 | 2.69 |
| leader killed | `3be0425` | 103 | 0.287 | 0.137 | 77 | - | - | 0 | 64 | 0.19 | 0.38 | 1.05 | 2.25 |
| leader killed | `a5ac48e` | 101 | 0.171 | 0.108 | 30 | - | - | 0 | 47 | 0.14 | 0.26 | 1.02 | 2.12 |
| leader killed | `a5ac48e` | 102 | 0.228 | 0.145 | 269 | - | - | 0 | 55 | 0.16 | 0.30 | 1.12 | 2.33 |
| leader killed | `a5ac48e` | 103 | 0.251 | 0.139 | 102 | - | - | 0 | 56 | 0.16 | 0.30 | 1.11 | 2.34 |
| small-day | `3be0425` | 101 | 0.315 | 0.200 | 20 | 510 | - | 0 | 59 | 0.47 | 1.04 | 0.52 | 1.79 |
| small-day | `3be0425` | 102 | 0.547 | 0.390 | 32 | 140 | - | 0 | 73 | 0.55 | 1.22 | 0.75 | 2.44 |
| small-day | `3be0425` | 103 | 0.350 | 0.226 | 25 | 150 | - | 0 | 58 | 0.46 | 1.02 | 0.54 | 1.93 |
| small-day | `a5ac48e` | 101 | 0.384 | 0.253 | 45 | 140 | - | 0 | 68 | 0.24 | 0.49 | 0.55 | 1.96 |
| small-day | `a5ac48e` | 102 | 0.483 | 0.336 | 36 | 50 | - | 0 | 70 | 0.28 | 0.59 | 0.69 | 2.23 |
| small-day | `a5ac48e` | 103 | 0.374 | 0.244 | 30 | 130 | - | 0 | 67 | 0.23 | 0.48 | 0.53 | 1.90 |
| ride-through | `a5ac48e` | 101 | 0.798 | 0.510 | 74 | 1000 | - | 0 | 97 | 0.30 | 0.61 | 0.67 | 2.44 |
| ride-through | `a5ac48e` | 102 | 0.507 | 0.347 | 657 | 930 | - | 0 | 79 | 0.25 | 0.51 | 0.58 | 2.01 |
| ride-through | `a5ac48e` | 103 | 0.537 | 0.353 | 1087 | 1680 | - | 0 | 81 | 0.26 | 0.55 | 0.60 | 2.03 |
| three-failures | `a5ac48e` | 101 | 1.850 | 0.559 | 567 | 5970 | 280 | 216 | 243 | 0.24 | 0.49 | 0.52 | 2.06 |
| three-failures | `a5ac48e` | 102 | 1.635 | 0.517 | 355 | 4000 | 281 | 180 | 216 | 0.23 | 0.47 | 0.51 | 1.85 |
| three-failures | `a5ac48e` | 103 | 1.683 | 0.459 | 25 | 3160 | 278 | 195 | 280 | 0.22 | 0.44 | 0.49 | 1.84 |

| By seed | `3be0425` | Later |
|---|---|---|
| The roots' datagrams and Raft messages in `big-job-ends`, second 8 over second 7 | 3,987/2,864; 4,086/2,854; 4,039/2,854 | 4,247/2,913; 4,174/2,872; 4,039/2,842 |
| `audit` of `halcyon-day`, s (14 to 18 s of CPU) | 1.55; 1.55; 1.88 | 1.31; 1.49; 1.36 at `11681e4`, and 1.28; 1.36; 1.20 at `8e1420f` |

## Reading them

- **The failed run** asked how far one manager core goes. It was saturated, and job `j0435` stayed more than 150 W a node under its ideal
  for 15.85 s, which breaks `reuse`. The other promises held. It ran on one seed only, and has not been run on later code.
- **The rows from `big-job-ends` on met a noisy host.** The virtual CPUs waited 22, 717 and 152 s in all during the three rounds of `3be0425`,
  and 568, 237 and 300 s during the longer rounds of `a5ac48e`. No other round waited over 39 s. The baseline's 152 ms on seed 102 fell in the
  worst round, so it is no evidence of a gain.
- **The work after the baseline bought CPU more than watts.** The leader's cost halved, while `halcyon-day` moved by less than its seeds differ.
  An unannounced end was about 16 ms slower on every seed; noise and code cannot be told apart there.
- **A kill as the job ends is luck.** The same fault took 30 or 269 ms, probably by whether the freed watts had already moved. Three runs
  do not show the worst case.
- **Seed 103 of `halcyon-day` has a wait of 100 to 106 ms** in all three later runs on 20 managers, against 61 ms at `3be0425`. Its cause was not found.

## The tag against the finished version

`halcyon-day`, alternately, on seeds 104, 105 and 106. Every audit passed, with no floor drops.

| | `baseline` (`8671343`) | `7d970c8` |
|---|---|---|
| Misplaced % | 0.38, 0.34, 0.37 | 0.37, 0.33, 0.36 |
| Reuse max | 28, 45, 41 | 30, 43, 26 |
| Start p99 | 160, 160, 160 | 60, 70, 70 |
| Leader | 0.65, 0.61, 0.63 | 0.41, 0.40, 0.39 |
| Managers | 3.27, 2.97, 3.09 | 3.05, 2.89, 2.88 |

The misplaced energy is within the baseline's range, so no gain is claimed there.
