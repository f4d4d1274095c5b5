# Leasing circuits that enclaves cut across

**Problem.** A rack or a row needs the cap's promises, but its nodes may be in any enclaves, and those move. One ledger must serve, and a machine with no
circuits must not pay.

## Safety: a ledger for each circuit

| Option | Why not, or why |
|---|---|
| One tree of leases at the root, with a leaf for each enclave and innermost circuit | Each leaf is a lease with its own renewals and takeover. An enclave of 512 nodes can have 512 of them, and watts could not move between two racks of one enclave without the root. |
| Keep enclaves inside circuits | Refuses moves because of the wiring. |
| **Each circuit is leased like the cap, to its parts** | Chosen. The root's ledgers know nothing of each other. Only a manager sees the nesting: a node's account is entered in up to seven ledgers, and a raise takes the least room. |

The ledger gained `Enter`, `Leave` and one loop. At the root, the cap and a circuit are the same type, as are an enclave's line and a part's.

A part's offer travels in the enclave's, and an offer of several pages counts only when whole. Otherwise a confirmation could arrive without a lowering, and
prolong grants past the 5 s. Parts have numbers that are never used twice, since a node may leave an enclave and come back before its manager has heard a newer offer.

## Policy: two designs, both built

In 055220f the root divides every circuit that can bind. In 384269e a circuit that lies within one enclave has a constant offer, and its manager divides it.
Both were then measured on 137f6b6, where they differ by one condition. Simulator, days of 30 s, and of 15 s for the last:

| Day | Root divides all: `misplaced_pct`, messages a second at the root | Delegated |
|---|---|---|
| 150 racks and 10 rows | 0.26, 7,500 | 0.26, 7,400 |
| the same with `follow_jobs` | 0.27, 17,900 | 0.27, 17,800 |
| and 2,400 chassis of 4 nodes | 0.33, 22,800 | 0.33, 8,600 |

With no circuits it is 0.24 and 6,600. On real processes the first day took the leader 0.39 and 0.37 cores, against 0.33 with no circuits.

We expected delegation to win on the first day, and it does not: five curves fit a datagram as well as two. It wins once an enclave has dozens of circuits,
so it stays. Under `follow_jobs` nearly every rack is split and nothing is left to delegate. That doubles the leader's work, and the cost grows as jobs
scatter the enclaves: 40,000 messages a second over a 90 s day.

A summary now has only the parts that changed, and all of them every 100 ms. On 24 s of that day the simulator's summaries fell from 4,190 to 3,020 a second, at the same
score. With the [gap between turns](managers-cores.md), real managers of 4,800 nodes fell from 1.76 cores to 1.30, and the roots stayed at 1.24. An offer still has every part,
since a confirmation must cover them all. Rebuilding pools for a new roster is 0.4% of a manager, and lines for new wiring 1% of the roots, so both stay simple.

That does not make the whole day fit 14 slow cores, where agents and managers alone want 10. It misplaced 1.7 and 2.9%, with one drop in all, against 3.0% and 5,856 drops
before. `reuse` broke in all three runs.

A raise was counted once for its enclave and again for each part when the leader weighed a log entry. Counted once, circuits bring 14% more entries, not 18%.

## What went wrong

- **A raise made while the roster was awaited.** A manager that had a new circuit's offer but not its nodes sent no grants, and we thought that enough. But it
  went on raising offers, and sent them once the roster came, before the cuts that made room had landed. The seeds found it (3 in 40,000).
- **Parts that spent their budgets at once.** An enclave waits a moment for the root before it spreads a surplus; a shared part did not. On a slow link it gave
  returning watts to idle nodes, was cut 2 ms later, and had them stuck again, for good. Both now follow one rule.
- **Dividing circuits that did not bind.** Their parts' offers followed every change of wants, for half as many messages again at the root. Old offers now stand while
  they hold nobody back, and a part's news is measured against the enclave's slack: 10,000 messages a second fell to 7,400.

## Details beyond the manual

- A node that moves holds nothing between two enclaves, so its new part starts from nothing and its old one can end.
- The first offers of a new circuit that spans enclaves wait up to 250 ms for what its parts hold, so that one which binds nobody cuts nobody.
- A new circuit counts each enclave's whole held total until the manager has reported the part. That manager grants nothing between the first offer
  that names the part and the roster that says which nodes are in it.
- While a circuit's parts may hold more than it has room for, their offers say so, and no manager raises a node in it.

Each [circuit](../docs/circuits.md) is leased as the cap is, in a ledger of its own, whose children are its *parts*: its nodes in each enclave. An enclave's offer carries those of all its
parts, so one confirmation covers them all. The pages of successive offers add up while no part is cut. In the manager a node's account is entered under the enclave's offer and under each of its parts', and
a raise takes the least room among them. Takeovers keep a reserve for each.

- A circuit that lies within one enclave, or that cannot bind, gives its parts constant offers. The manager fills such a part up to its offer, and
  tells the root only of wants that fit it.
- Any other is *shared*: managers report its parts' wants as they change, and the root gives it a water level of its own, from the innermost circuit outwards.
- A new circuit counts each enclave's whole held total until the manager has reported the part. While the parts may hold more than the circuit has room for, no manager raises a node in it.
