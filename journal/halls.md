# Halls under one site

## The problem

Clusters on one feed had two choices. Fixed caps strand watts. One cluster over all buildings drops a whole building to its floors when a link fails.
A level above the roots must keep the 5 s promise, although a lease now hangs from one more lease.

## The design

A site is a root group whose enclaves are halls. A base is an enclave's floor, a loan is its lease, and a hall's leader is its manager. So the kernel,
caps, limits, tokens, history, backups, the API and changes of the roots are written once. The new rules are in `offers/loan.go`, `state/tie.go` and `state/halls.go`.

| Question | Option | Result |
|---|---|---|
| How long does a loan last? | An independent lease of 2 s | A lowering took 6.39 s in a model |
| | Chained, and a hall that was alone borrows again at once | 5.95 s in that model |
| | **Chained: a hall confirms only as far as the site has, and after being alone waits for a newer answer** | 4.45 s in that model |
| Where is the loan kept? | In the hall's log, as a ceiling | Not built. Each cut would need one more commit, and would cut all enclaves alike |
| | **In the leader's books. The committed offers must fit it before anything is confirmed** | A new leader keeps its offers, and asks |
| Where is the site's code? | In a package of its own | Not built. Every operator's feature would need a second copy |
| Should a hall expect the site's answer for 20 ms? | 80ab4e4d | 7% fewer writes to devices (34,643 a second for 37,114), the same 1.57% misplaced, and three more fields. Reverted |

If only the two leaders cannot reach each other, the hall tells all the site's roots, and the site changes its leader before the loan is given up.

## Figures

`site-day` has 9,600 nodes in three halls. Each figure is one run; the real ones shared a busy machine of 32 cores. All kept every promise, with no floor drop.

| Run | Misplaced, real | Simulated | Longest lowering, real |
|---|---|---|---|
| With its faults | 3.97% | 3.94% | 420 ms |
| The same, round trip of 100 ms | 4.08% | | 513 ms |
| Without faults | 1.57% | 1.50% | 68 ms |
| The same, round trip of 100 ms | 1.62% | 1.58% | 93 ms |
| Without faults, one cluster with the halls as circuits | 1.54% | 1.50% | 39 ms |
| No faults and a steady cap | 1.51% | | |
| The same with fixed caps: bases that sum to the cap | 1.67% | | |

A site costs 0.03 against one cluster. On this day it gains only 0.16 against fixed caps. The runs are from before 82a21563 changed the estimates of demand.
`campus-peak` [collapsed on 32 cores](campus-overload.md) at first, and now misplaces 4 to 5% there, with few drops or none. On separate machines it misplaces 1.35%, and keeps every promise and every lease.

## What the seeds found

- A restored hall's leader was named by its log index, so the site took it for a deposed one. It is now named by a revision.
- A restored site doubted its circuits for ever, though it has none.
- A hall that was added during a recovery kept the recovery from ending.
- A lowering of a base raced a floor that was still waiting. A hall now reports the floors that it needs.
- Leaving lowered the cap by a path of its own, so a floor could pass it.
- A cluster that left before the site had heard it join was never let go.

Reading found one more: a hall whose disks had stalled lost all its leases at any cut of its loan. It now asks to keep what it has.

## What it costs

An unused base is stranded. One node that may not fall holds its hall's whole loan.
A site takes no ramp, and cannot itself be a hall.

## Details beyond the manual

A [site](../docs/halls.md) is a group of roots whose enclaves are halls. A hall's base is that enclave's floor, its loan is the enclave's lease, and its leader plays the manager: it sends
the sum of its enclaves' wants. So the same rules hold at a third level. A hall's leader confirms a manager's renewal only once the site has confirmed a later summary,
and the hall's committed offers fit the site's answer. The terms therefore overlap instead of adding up, and a lowering at the site also takes at most 5 s.

After 1.8 s without an answer the hall commits offers that fit its base, and from then on confirms by itself. To borrow again it first stops confirming, until the site has answered a newer summary.
A base rises at the site first, and falls in the hall first. A roster that names a longer `settle` or `reclaim_after` than the site has committed waits for that commit.
