# The last check of the fixes since 0.6.0

The [check of clients' records](promise-check-0.7.md), the [review of changed checks](reviewed-checks.md) and the [figures](figures-0.7.md) have pages of their own.

## Scripts

`faults/run` played all 1,491 scripts that need no cores of their own on a182cc56, 30 at a time on 17 cores. 1,448 were right, and 27 of the others were listed as open.

| The other 16 | Cause |
|---|---|
| 12 of Kubernetes | `wattlease-kube` had not been built beside the binary, which `faults/README.md` did not ask for |
| `paged-search-repeats-a-restored-run` | A bug, now fixed |
| `woken-roots-floor-keeping-nodes` | [A bug](bugs/leases/woken-roots-floor-keeping-nodes.md), now listed |
| `node-add-of-bmcs-floors-a-running-job` | It asked for a preview before the leader had heard of its nodes, and now waits for that |
| `noisy-bmcs-test-never-ends` | One node's test was still going on after 200 s, where the others took 160. It was right after the next change to tests, but is near its limit |

Meters, devices' tests, ramps and restores were changed after that. So 178 scripts of those kinds ran again on 0c69582f, with all that were new and those 16. One of eleven minutes was stopped early, and 174 were right.

| The other three | Cause |
|---|---|
| `ramp-wears-a-steady-parallel-job-down` | Its fix [was undone](bugs/ramps/ramp-wears-a-steady-parallel-job-down.md). Now listed |
| `raised-floor-passes-only-partly` | The stricter test of devices was undecided after 60 s. With a longer wait the node passed, in about 45 s that time. Now listed |
| `mass-quarantine-stalls-the-roots` | It could not set up on crowded cores, and now runs alone |

Of the scripts that need cores of their own, `many-quarantines` and `many-metered-halls` were right on e8b9d5a6. In `counts-at-their-limits` the first refusal after an import of 9,999 circuits took 3.4 s, and all else was right. It is listed.
`many-bmcs` had misread megawatts, and is mended. The others were not run before this page was written.

## Removals

All 672 ran on e45018c2, and tests caught 670. Seven that were new or changed ran again on the final code.

- "A meter under its own nodes is wrong" had no test of a meter that is under them by less than a tenth. It has one now.
- **"A quarantine's reserve is not lent before its manager has it" is still not caught.** Its test passes without it since reserves are [confirmed](confirmed-reserves.md), so it may be idle. It was kept.

## Seeds

**The aim of 100,000 was missed in the time before this page.** 1,900 ran on 3079cfeb, 10,350 on e8b9d5a6 and 4,500 on 0c69582f, each spread over 22 ranges, a third of them with a site. Misses of `reuse` were not counted. These four failed:

| Seed | What failed | Cause |
|---|---|---|
| 100320000205 | A hall leased 2.6 kW more than its site held | [A bug](bugs/halls/found-floors-pass-for-a-kept-loan.md), now fixed |
| 140320000081 | The settings passed a lowering by 172 W after 5 s. It was not called enforced | A `redfish` node got no cut. Both managers were killed in turn, and the leader changed twice. The root began to cut the other enclave for that node only after 4.5 s. Open |
| 130320000604 | A quarantine's reserve passed a leaving hall's cap, in the entry that lowered that cap | By reading, the checker's. It ends an unrequested lowering's 5 s once the ledger fits, and leaves the reserve out of that. It was left as it is |
| 2000320000382 | Harmless changes under a ramp cost 4% of the draw | Not traced. About one such seed in 10,000 has always failed |
