# How does a later limit keep room that nobody can refuse to take?

## The problem

A later limit is called enforced at once if it has room for all that nodes with holds can keep. No outcome may change, so that room must stay.
Requests that would take it are refused. But a load is a fact, and a site cannot refuse a hold that a hall has saved. Nodes that then hung passed the limit by 17 and 100 kW.
No seed had seen it, since the checker excused whatever silent nodes kept. With a check that they have no more than the limit leaves, from the moment that it is called enforced, 3 of 200 new seeds failed.

## Options

Only the first and the last were built.

| Option | Outcome |
|---|---|
| The load's change stays pending until the limit is met | What we had. It says something true of the load, and protects nothing |
| Call no later limit enforced before it is met | It breaks programs that wait for that word, in clusters that have no hold at all |
| Tell the halls of the limit, so that they refuse holds | A hall of 0.6.0 would not, a real node has a hold unasked, and it does nothing for loads |
| Apply the whole limit early | The least code. But one hall's hold would keep the whole site at that limit, perhaps for weeks |
| Narrow the ranges of the nodes with holds | It cuts nobody else. But each reading of a meter would change rosters, and a site knows no nodes |
| **Bound the leases of the enclaves or halls that have holds** | Chosen. It is one rule for the cap, a circuit and a site |

## The design

`state/promises.go` records which starts were promised, and says how much room is left. `offers/promises.go` divides that among the lines with holds, in proportion to what their nodes could keep. What a silent line keeps comes off the others.
A load is enforced once the ledger fits. A hall gives no node a new hold until the site has echoed it, so the site now echoes only after its cut.

At first a daily limit was weighed again after each period, so that one load would not hold nodes back for good. An independent test, by a model, then passed it by 17 and 78 kW on the second day (`daily-limit-loses-its-room-on-the-second-day`).
A promise now lasts as long as its limit, which also took less code.

A change of the limit once ended its promise too, and a hall's fallback was never weighed. [Both are fixed](bugs/enforced/fallbacks-and-changes-take-a-promised-room.md).

## A daily limit that never has room

It is called enforced once its first period is met. Nodes that hang before a later period can then pass that. This is open, since both ways out are worse on real nodes, which all have holds.

| Option | Why not |
|---|---|
| Promise it from its first period on | A node may hang at any moment and keep its setting for good. So the machine would be held to the limit all day, and nobody could have a daily limit |
| Never call it enforced | Programs that follow the docs of 0.6.0 wait for that word |

## Costs

- Other nodes in an enclave with a hold are cut with it, until the limit starts, and under a daily limit all day. If every enclave has one, the whole machine may sit near its floors. `later_limit_binds` says so, and how to end it.
- Under a circuit's limit, the watts that this frees go to nobody else.
- Nodes that hung before the load rose cannot be cut. That load stays pending, as it would under a present cap.

## Checks

`faults/halls/storm.py` ran seeds 1000 and 1001 for 150 s each, with loads in the halls, and its judge found nothing. That was before the last two changes to halls' holds and to reserves.
