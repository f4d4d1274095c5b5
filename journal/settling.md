# Reusing watts that have settled

**Problem.** A cut freed its watts when the device had stored it, though a real node goes on drawing them. And each resend of a cut took
a new sequence number and a new write, so on a slow device no write was ever the newest, and none was acknowledged.

Figures are `misplaced_pct` from `simulate score` on drawn days of 2,400 nodes, seeds 1 and 2 of the public generator.

## Who waits

| Option | Verdict |
|---|---|
| The manager waits `settle` after each acknowledgement | It must remember a time for every step of every account, and a successor knows none of them. |
| The agent acknowledges late, and reports what it may still draw | Chosen. The ledger is unchanged, and a claim at a takeover covers settling watts for free. Parents wait only after a lapse, where no agent speaks. |

Only the second was built. Its weak point is an agent that restarts and forgets what it replaced. At first such an agent was silent for
one `settle`, which cost slow nodes their leases. Now it renews at once, and claims and acknowledges nothing for that long.

## Acknowledging under a stream of writes

The first version acknowledged a grant only when it was the write in force and all before it had settled. That passed every test. But a
throttled node follows the level, and gets a new setting every 25 to 50 ms while the level moves, so there was never 105 ms of quiet.
Up to 5% of the cap lay settled and unclaimed for a quarter of a second after each large rise. It showed as the gap between the cap and
the sum of bounds, in a breakdown of the loss by cause.

| `inband` | seed 1 | seed 2 |
|---|---|---|
| Acknowledge only the write in force | 2.55 | 1.79 |
| Acknowledge the oldest write that has not settled | 2.24 | 1.61 |

My first guess was that the rule "a parent over its offer only lowers" held those watts. It did not.

## Who gets room first

While cuts settle there is never room for every raise. Raises were made in the order of the roster, so the small steps of the first
nodes took all that came free. Some jobs waited over 20 s for their watts, and `reuse` broke. Raises now go largest first, at both levels.
An offer also names the share that it will rise to, so a manager does not cut its own nodes for watts that are already on their way.
These came together with the second estimator, and were not scored apart.

## Soft cuts, which lost

On `bmc` an enclave is nearly always over its offer, and may then raise nobody, not even a node within what it still holds. I let the root
name a lower share but keep the offer up until the manager said that the watts had settled.

| | hard cuts (chosen) | soft cuts |
|---|---|---|
| `bmc-day`, 9,600 nodes | 5.40 | 5.26 |
| `mixed-day`, 9,600 nodes | 2.99 | 2.96 |
| `inband`, seed 3 | 1.62 | 1.63 |
| MLPerf's power on `bmc` | 6.56 | 6.81 |
| Datagrams a node a second, `mixed-day` | 11.9 | 13.4 |

That is no clear gain for another field and another round trip. The trial was not committed.

## A cold start

When all nodes start at their floors, the first enclaves to report took every watt, and on `bmc` the last three of ten had nothing for
2 s. Those 2 s misplaced 18 to 21%, against about 8% for an equal split. The root now keeps the level at an even share until all have
answered, for at most two `settle`s. The same 2 s then misplaced 8 to 9%.
