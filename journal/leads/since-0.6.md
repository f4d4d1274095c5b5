# Open leads since 0.6.0

None of these has a script. They come from the authors of the fixes, and from independent tests by models. "Read" means that it was seen only in the code.

## The cap

| Suspicion | Evidence |
|---|---|
| With "idle quarantines" forced on, mixed seed 100000000129 once passed a restored site's cap by 237 W | It no longer fails, and was not traced. The reserve's check leaves out sites and named limits |
| Seed 140825012003 passes a ramped limit by 18 W on `keep` nodes, and 100825094149 has late duplicates. Their checks may be wrong | On 0.6.0; both now draw other stories |
| Of six stuck nodes on `redfish`, one once ended with no quarantine, and 1,662 W were lent | It may never have been caught. Six later runs were clean |
| Nodes that are found while a hall of keeping nodes is already cut off took its site to 325 kW of 300, though the hall had a loan that it could have cut | Once. They were powered with no `node add` |
| A node's highest setting may be noted only at its first heartbeat | Read, and not found again |

## Changes that wait, or are refused

| Suspicion | Evidence |
|---|---|
| A caught CPU with a raised floor, or an agent of 0.6.0 under a new guard, may never leave its quarantine | Read |
| A mistyped `--max` on a node behind a BMC may refuse its `node on` until its machine has been heard | Read |
| At 250,000 nodes under 7,000 circuits, `node off` of 249,000 was undecided after 60 s, and removing them coincided with an election | Once each |
| A higher maximum for quarantined nodes had no outcome for 19 s | Seen, on 0.6.0 too |
| `node add` is refused if the leader cannot read its cluster file | Read |

## Bills

| Suspicion | Evidence |
|---|---|
| `shrunk-at-once-pays-until-list` once failed on a busy host, and `bill-bit-flip` once | Not traced. They were then right once, and 14 times |
| A job that shrank in the second of its submission got one row in Slurm's accounting, and paid 249 kJ for 65 | Once |
| After a restore of a 0.6.0 backup, an ended pod was billed for 41 s more | Once |
| After a restore, a job spanned a month's end and had time twice; one that moved and moved back lost its last stint; with no dates, a list's `started` made runs overlap | Once each in drawn runs, before the last fixes of restores |
| After restores with restarted agents, a job that ended 10 s before the backup lost its energy to a gap. A bill fell by 10% after its last dates | `books-restore` 7135 and `books-full-restore` 7117, before the last fixes of restores. A plain script did not repeat the first |
| With no dates, a rerun that began 0.1 s before a crash and ended in the outage had no record and no gap | Once |
| A resumed job whose outage spans a month's end has a gap of 2 to 6 s, and had none before the last fixes of lists after a restore | Two runs of two |
| A scheduler that ignores its bookmark had 93 of 19,600 bills up to 17% off after a restore | One run of `full-cluster-bills` |
| `limit show` dated a change 2.9 s before it was asked for, at a leader that had been paused. The manual allows 2 s | `shares` 7107; two scripts did not repeat it |
| Two leaders gave an ended run peaks that were 1 to 4 W apart, and the same energy | `books-full-restore`, seed 7302 |
| Three pairs of jobs both paid for 0.3 to 0.4 s of the same nodes, at preemptions before a restore that kept `jobs.db` | `books-full-restore` 91267, in [the last check](../promise-check-0.7.md#the-last-check). Not traced |
| After a restore, two runs of one job changed places in a search from leader to leader, so a page might skip one | The same run. Not traced |
| Two runs had peaks under 1% above what their nodes drew, probably as an agent joins nearly even readings | That run, and seed 91213 |

## Lost work, and access

| Suspicion | Evidence |
|---|---|
| With 3,906 enclaves, most of them dark, a manager's death dropped 304 live nodes on 4 cores, and none on 8 | Once each |
| On `redfish`, the 8 s that a deep fall waits leave `reuse` little time. A job that falls deeply and later rises a little is owed up to 22% of the cap, and 16% without that rule | Simulated: 2 of 4 seeds broke `reuse`, and none of 3 real runs |
| On `bmc` and `gpu`, a parallel job that follows two higher ones of 44 s loses 1.2 to 1.5 points more work since slow nodes recall such jobs | One simulated seed |
| In one run of five, a rack's load took 50 s to ease after its feed was back | Seen in tests |
| With syncs of 0.7 s, restarting both managers at once can cost leases. Raising the floors of `bmc` nodes under a ramp costs 10 to 30 kW | Seen, on 0.6.0 too |
| Racks' meters with `sample: 5s` counted 6.4 kW after a leader's death, where 0.6.0 counted 3.5 | One run |
| 92 of 800 seeds from 140000005000 miss `reuse`. Seed 480000001130 misses it by 393 W with no quarantine, and 460000000398 with a node on trial | Not traced |
| After a site's keys change, a hall accepts its old ticket, and loses its loan until it joins again | One run, not traced |
| After a dead ticket and `leave --force`, a join with a fresh ticket takes 6.7 s, not 0.5, and the site warns `root_slow` of a healthy root | Two runs of two, not traced |
| `job priority` of an array skips a suspended task, and does not say so | Seen in a test, not traced |
| A CLI of 0.6.0 drops a ticket's spare key, so new keys do not end that hall's old ticket | The drop was seen in a test |
| 0.6% of the cap stayed owed for 12 calm seconds | `ops-full-holds` 7122, on starved cores |
| Against roots of 0.6.0, `logout` of an expired session blames a recovery | Seen |
| On a host that stalls, a site's preview of `hall minimum` can name no hall that would lose | 2 runs of 20 of `hall-minimum-preview-names-no-loser`. A pause of that hall's roots, manager or agent did not repeat it |
| `ramp set` without `--band` ends the band, where the page keeps it | Read |

## What no seed covers

The doubt after a reboot of all roots (`reboots.go`), the proofs of limits, and the real Redfish driver inside a cluster have only tests and scripts.

[The last check](../last-check-0.7.md) says which seeds and scripts were run on which code.
