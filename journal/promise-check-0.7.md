# The promises after 0.6.0, checked against a record

A model that wrote none of the product brought [`promisecheck`](../tools/promisecheck/README.md) into the repository, and ran it for an hour on fresh seeds.
The copy that it started from had no halls, meters or BMCs, so those cases were written anew. They cover less than those of [the last check](promise-check-0.6.md), which also had circuits' meters, feeds and stuck BMCs.

**It found no new bug.** No run passed a cap, a circuit's limit, a hall's or a site's ceiling or a meter's, lost or reordered a change, or had wrong energy in a bill.
The runs were of 41bfba6f and 92befba8a, so they say nothing of later fixes. The host was crowded, and most runs had one or two cores.

## What ran

| Cases | Passed | Did not pass |
|---|---|---|
| `halls-calm`, `halls`, `halls-holds`, `halls-restore` | 8 | 1, by a mistake of the checker |
| `meter-calm`, `meter`, `meter-bmcs-calm`, `meter-site` | 5 | 1, as roots were slow to start |
| `bmcs-calm`, `bmcs-boot`, `bmcs` | 7 | |
| `ops*`, `quarantine*`, `shares*` and `books*` at 512 nodes | 7 | 2 failed, and 4 were not judged |
| `ops-mixed*` and `books-upgrade`, beside 0.6.0 | 3 | |
| `chaos`, `chaos-site` | 2 | 1 was not judged |
| `ops-loops`, `ops-full`, `ops-full-holds` and `books-full-restore`, at 9,600 nodes on six cores | 1 | 3, with gaps in bills |
| The six selftests | 6 | |

Two more runs ended in a crash of the checker, which was mended. In the first runs of `halls-holds` and `bmcs`, the nodes never came within 1% of the ceiling, so those say little. In the second of `halls-holds` they did for 3 s.

## What did not pass

| Finding | Seen in | What it is |
|---|---|---|
| Gaps of up to 5 s in bills, with no listed cause | `quarantine-calm` 7113, `ops-full` 7301, `books-full-restore` 7302, `ops-full-holds` 7305 | The agents were short of CPU. Wherever the two were compared, they had waited for one for longer than the gap. **So gaps at 9,600 nodes are not judged** |
| Two leaders differ on an ended run: its peak by 1 to 4 W, and once `corrected`. Its energy is the same | `books-full-restore` 7302 | **Open, and not traced.** 0.6.0 also raised peaks under a new leader. Only the first run that differs is printed |
| A higher maximum for quarantined nodes had no outcome for 19 s, until some seconds after they had stopped overdrawing | `quarantine-calm` 7113 | As in 0.6.0. The bound of 10 s is the checker's own |
| Three of four roots did not answer within 15 s of a power cut | `meter-site` 7215 | They took 6 to 17 s to log their first lines, and then elected a leader in 2 s. Another cluster's roots were slow at the same time, so it was probably the host's disk. Not traced |
| `job set` refused a maximum under the minimum of a job on the same node | `ops-calm` 7122 | The manual says so, and the model lacked the rule |
| A restored site used too little of its cap | `halls-restore` 7214 | The checker had left the feed at the cap of the restore, so its later caps were refused |

## Changes to the checker

- Roots are created with `--cap`, and restored with `--live`.
- The model accepts the refusal of `job set` above, if its own state has such a pair of jobs. That is the only check that was loosened.
- Busy managers now raise their priority, which starved the checker: five of its first six runs were not judged. It now runs above them.
- Long functions were split for the linter. The selftests passed after that.

## A second check, on 7e67e8abb

Another model that wrote none of the product made 27 runs, four of them at 9,600 nodes. It added cases for halls whose loads do not fit their bases, quarantines in halls, A and B feeds, circuits' meters and stuck BMCs.
**No run passed a limit, lost or reordered a change, or kept a cut-off node above its floor for over 3 s. Four bugs showed, all after a restore:** [a search](bugs/bills/paged-search-repeats-a-restored-run.md), and the bills of `suspension-in-a-restore-wipes-the-bill`, `requeue-in-a-restore-wipes-the-bill` and `restored-rerun-is-billed-twice`.

| Cases | Outcome |
|---|---|
| `halls-tight*`, `halls-stuck-*`, `halls-holds-restore`, `feeds*`, `meter-site`, `meter-bmcs-calm`, `bmcs`, `bmcs-stuck`, `chaos-site`, `ops-mixed`, two selftests | Passed, after two mends of the checker's way to restore a site |
| `books-restore` 7101 and 7135, `books-full-restore` 7117 | Those four bugs, and two [leads](leads/since-0.6.md) |
| `ops-full`, `ops-full-holds`, `ops-resize`, `shares`, `quarantine-holds` | Gaps in bills. In those that were read, the agent had waited longer for a CPU, so bills were not judged. Two more leads |
| `cutoff` 7121 | A cut of 1.99 s cost 44 ms at the floor, on cores that were 98% busy |

One check was loosened: a wider maximum may be refused for a later limit's room, as the manual says.
The checker still has nothing for wrong clocks, a month's end, the guard, real schedulers, sign-in, previews, `why`, halls' minimums, or meters over SNMP and Prometheus. Scripts cover those.

## The last check

An independent check, by a model, made 26 runs on fresh seeds with the checker unchanged, after its seven selftests had passed. They were of 3a747734, the round's last product.
Those with a star were of c0b9e8a8, whose program differs only in a constant that tests read.

**No run passed a cap, a limit or a meter's ceiling, lost or reordered a change, or kept a cut-off node above its floor for over 3 s. All 23 small runs passed. None of the three at 9,600 nodes did, each for its bills.**

| Subject | Passed, with their seeds |
|---|---|
| `cap`, `cap_change`, `one_enclave` | `ops` 91217\*, `chaos` 91251, `chaos-roots4` 91242, `chaos-site` 91236, `quarantine` 91226 |
| `floor_on_cutoff`, `reuse` | `cutoff` 91243, whose slowest fall took 2.7 s, and `reuse-site` 91244, whose slowest reuse took 3.1 s |
| Limits and loads | `limit-start` 91248, `meter-quiet` 91249 |
| Halls | `halls` 91246, `halls-tight` 91253, `halls-tight-holds` 91223\*, `halls-stuck-restore` 91237 |
| `feed`, and BMCs | `meter` 91233, `feeds` 91229, `bmcs` 91247, `bmcs-stuck` 91228 |
| Bills | `shares` 91231, `books-restore` 91235\* and 91241 |
| Beside 0.6.0 | `ops-mixed-holds` 91239, `books-upgrade` 91232, `upgrade-half` 91245 |

| Finding | Seen in | What it is |
|---|---|---|
| Three pairs of jobs both pay for 0.3 to 0.4 s of the same nodes, among 3,148 runs | `books-full-restore` 91267 | **The product, and open:** no energy may be counted twice. Each is at the edge of a preemption, before a restore that kept every `jobs.db`. The cause is not traced |
| Two runs of one job change places in a search from one leader to the next. The records are the same | The same run | **The product, and open.** They may share one `Listing`, so that a page could skip one. That was not tried |
| A run's peak is 0.7 or 0.9% above what its nodes drew. Its energy is within the bound | That run, and `books-full-restore` 91213\* | Probably the product: an agent joins readings that are nearly even, as in 0.6.0. That was only read in the code |
| Nine jobs of one agent have gaps of 0.5 s, with no listed cause | `ops-full` 91262 | The host: that agent had waited 1.3 to 4.5 s for a CPU. **So gaps under faults at 9,600 nodes are still not judged** |

One run of seed 91267 on bdfb688b5 had none of that seed's three findings. It had the paged search that has since been mended, and one run billed 0.4% too little. A seed does not fix the timing, so **it is not known whether the three are new.**

Each case ran once or twice, on one or two cores, or six at 9,600 nodes, and no finding has a script. `halls-stuck-restore` never came within 1% of the site's ceiling for a second, and the settings of `halls-tight` and `bmcs-stuck` did for only 2 s, so those say little of it.
Changes of the roots, full disks, a site's meter, `gpu` devices, `costs` and `outages` were not run, nor was anything that the checker [does not see](../tools/promisecheck/README.md#what-it-does-not-see).
