# The last sweep of seeds and removals since 0.5.0

The aim was to run `simulate removals` whole, and to play 100,000 fresh seeds on the final code. That many seeds take about ten hours of one core, and the host was shared.

## Removals

All 571 ran on 175f8499, in 3.1 hours of one core and with 14 GB of build cache. Tests caught 570.

- **One went unnoticed:** "a restarted follower does not shrink the majority". Since four and six roots can go on after a power cut, a leader forgets the progress of every follower that is ahead of the commit, in the order of their ids.
  The test had the holder of the entry come first, so it was forgotten before the majority shrank. The rule is still needed for the other order, and the test now plays both.
- One catcher no longer caught its rule, "a new part counts as just renewed". Another test does.

Those that were new, or whose files had changed, ran again: 114 on fd57fb75 and 4 on the final code. All were caught. The rest were not repeated, though their tests may have changed.

## Seeds

**The aim was missed:** 3,900 seeds ran on the final code, and 24,345 on four commits together. Each thousand was spread over all [the ranges](../internal/verify/sim/README.md#seeds).

| Commit | Offset in each range, in millions | Seeds | Left watts unused | Failed otherwise |
|---|---|---|---|---|
| 175f8499, playing on as below | 820 | 5,900 | 29 | 1 |
| 7625480a | 821 | 3,695 | 25 | 1 |
| f66add2a | 823 | 10,850 | 41 | 2 |
| 297b7e59, the final code | 824 | 3,900 | 12 | 0 |

Unused watts by range. The final code has [other probes and weights](../internal/policy/estimate/guards.go), and too few seeds to show what they gain.

| Range | The first three commits | The final code |
|---|---|---|
| Plain | 13 of 6,000 | 0 of 1,200 |
| Mixed | 4 of 3,360 | 0 of 550 |
| `redfish` | 52 of 580 | 10 of 80 |
| Parts that fail singly | 13 of 345 | 1 of 60 |
| All others | 13 of 10,160 | 1 of 2,010 |

Only two of those were read. In 820000147 and 820000276, a `bmc` node with no job stayed at its floor for 12 s after its demand rose, since its probes were of a few watts.

**A miss of `reuse` used to end a seed,** so the check of its history, and a site's last faults, were never played. `--ignore reuse` only hid the failure.
A seed now plays on after it leaves watts unused, and reports that only if nothing else fails. A request or a root that is still waiting ends it as before.

## Seeds that failed otherwise

Each was traced. The first three were then played to their ends with the failing check turned into a note, and failed no other. No check was loosened, so all still fail on those commits.

| Seed and commit | Failure | Cause |
|---|---|---|
| 100820003145 on 175f8499 | `cap`: the site's settings are 3,350 W under a cap of 3,064 W, saved 5.2 s before | The checker's. A hall's `keep` node hung with 950 W, which the promise allows to hold up a lowering. The hall left by force and joined again, unheard, so the checker did not count it until the lowering's 5 s were over. The site held its loan throughout, and the settings fitted once the node woke |
| 140821000040 on 7625480a | `cap`: the site's ledger holds 20,808 W under a cap of 20,023 W, for 4 s | A count on the safe side. A restored site takes a `keep` hall's own word for its loan. That hall had just set aside the whole range of a device that disobeyed, while its ledger still held the device's lease. Settings and bounds stayed under the cap |
| 480823007013 on f66add2a and the final code | `cap_change`: `node on` of a running node is called enforced 0.2 s before a later raise of its floor is reserved | **A bug, which is open.** The node has `reclaim_after: never`. It had been silent, answered, and was moved, which freed its hold. The roots still had it on record as hung, so `holdCoversRaise` took that hold to cover the raise. No watt is at stake, since grants carry a floor only once it is reserved. A release should end the record, which changes how logs replay |
| 450823001020 on f66add2a | `reuse`: a `node on` still waits after 10 s | The simulated operator's. An absurd reading put another node in quarantine, and its range did not fit the cap. Nothing could test it, since the cap was unnamed after a recovery and then the node idled. The operator clears only devices that disobeyed or had a broken part |

Seed 400000000264, from the check of 0.5.0, was traced on its own commit, and [is fixed](bugs/leases/word-to-fall-renews-a-lease.md). Seeds 140000000032 and 400077001072 pass on 175f8499, but a seed's events change with the code. The first had [its own fix](bugs/machines/removed-redfish-stays-overdrawn.md), and the second was not traced.

## Consensus

[16,200 more seeds](even-roots.md#what-was-run) passed, from 7900000, on 95b69fd9.

## The scripts

`faults/run` ran whole at "Do not say that a silent node stays at its floor", 72 scripts at a time. Other work kept the 32 cores at a load of 400 to 800, and disks stalled, so this run shows little about timing.
About 100 of 1,160 scripts were wrong. The 77 of them that are neither known issues nor need a whole machine were run once more on a quieter host, to tell starvation from bugs. Four were wrong again:

| Script | Finding |
|---|---|
| `reuse-on-poorest-sensor` | The new weights for lagging sensors broke it, so they were withdrawn, and it is right |
| `lone-job` | The job had 1,982 and 2,162 W, where it needs 2,200. The weights from before give 2,191, so it was marginal already. It is now a known issue |
| `noisy-small-step-earns-leaps` | One of its three plays broke `reuse`, and none did in a later run. It is now a known issue |
| `striped-elections` | It needs 16 idle cores, and had one election beside 39 other scripts. It was right with few others |

`backup-slow-link` was still downloading, in one try, after 210 s and 17 MB, where its header expects 11 MB. The rest were right, and were not traced one by one. `TestNoLoweringWaitsForABudget` does not judge `reuse`, which the present planner breaks there and the one before did not.
