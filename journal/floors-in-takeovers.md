# Floors written in a takeover

**Problem.** A successor set healthy nodes to their floors while their leases were live, for up to 1.6 s on `bmc`. No score showed it, since no lease ran out.
So the auditor first got `floor_writes`. It asks that the node's ideal was a tenth of its range above the floor throughout a second and its delays. With no such
condition, every job's end would count.

The scenario has 480 nodes in 15 racks and 3 rows that bind, 40% of the agents 50 or 100 ms late, and twelve kills. Simulated `floor_writes`, for three such scenarios each:

| | `ideal` | `inband` | `bmc` |
|---|---|---|---|
| Before | 0, 32, 0 | 158, 312, 304 | 431, 274, 267 |
| The reserve has an offer, and nobody is cut until the takeover has fitted | 0, 8, 0 | 4, 0, 0 | 0, 37, 0 |
| **The same, and nobody is cut until the claims are in** | 0, 8, 0 | 5, 0, 0 | 0, 0, 0 |

| On real processes | `ideal` | `inband` | `bmc` |
|---|---|---|---|
| Before | 64 | 440 | 538, 468 |
| After, at load averages of 60 to 90 on 32 cores | 0 | 0 | 0, 0 |

## Five causes

| Cause | Now |
|---|---|
| The reserve begins as all that the root counts, with watts that have settled since. The first nodes to answer shared what was left of the offer: nothing. | The successor shares only once the claims are in and the root has answered them, or after 300 ms. |
| A node that claimed after the offer had fallen got nothing, since renewing it would be a raise. | The reserve has an offer in the ledger, which is cut with all others. A late claim takes its part of that, so the sum of offers never rises. |
| The root counted a silent enclave at its held total. In a deep lowering that left other enclaves nothing. | For a second it counts it at its offer. The lowering then waits for the successor, about 350 ms. |
| An acknowledgement counted as overdue on a slow clock with a `settle` of 2 s, and the node's watts as stuck (3 of 4,000 seeds of this kind). | The wait is stretched for drift. |
| A predecessor's cut landed after the claim, and its later deadline was refused. The lease then counted as ended. | The successor takes the cut with its deadline. |
| The summary that had all the claims called the rest of the reserve stuck, and for 9 ms the root cut another enclave to nothing for it (1 of 50,000 seeds). | That rest is reported as held, and not as stuck. |

We first took the late claim for the only cause, since the fault needs late agents. Most floors went to the prompt ones.

| Not built | Why |
|---|---|
| Give a late claim its setting with no later deadline, until the ledger fits | Cuts take up to 2.1 s to settle on `bmc`, so its lease would run out first. |
| Fit the claims in proportion as they come | Each claim would cut the earlier ones again, in a deep lowering to nearly nothing. |
| Wait for every claim | One dead node would stop its enclave for 4.8 s. |

## Floor writes on a day with no takeover

The simulated `inband-day` had 2,549. All were on `low` nodes, and all but 52 came in two bursts, as a job of 4,000 nodes stepped up over some tenths of a second. Those nodes' ideal fell
to the floor about 0.1 s after the write, and stayed there for seconds. The system was right to send the watts ahead, and the counter looked only back. It now also asks that the node
stays due for its delays after the write, which leaves 35. Those that we looked at lost about 200 W for 20 ms.

## What is left

In 70 simulated runs on `bmc`, 840 kills, seven runs have 66 floor writes. The same seven have 62 with no kill: a `high` job that is thought to want its highest
setting takes its whole rack. A node that has only such a rack's last 200 W can also lose them for a moment after a takeover, when the `high` nodes' wants
rise before the root has answered. We saw that for eight nodes, once in 36 kills on `ideal` and once in 36 on `inband`.
