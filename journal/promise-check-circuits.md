# Checking circuits, limits and half failures from outside

The simulator and the auditor share code and assumptions with the product. So the promises were also checked by a separate program that
uses neither. It starts real roots, managers and agents in a private network namespace, logs each request and its answer, and reads
every device's file every 15 ms or more. It then judges that record. Clusters had 64 to 600 nodes.

At e0278e0 all 58 verdicts held, over 55 cases.

A circuit's limit counts as in force from when it was sent until a later one was called enforced, or for 5 s after that one's save
(plus `settle` for bounds). An early "enforced" therefore shows as an excess. Each refusal of a limit must name a circuit whose floors may
have been above it, and no limit may be accepted that the floors certainly passed.

| What was played | Result |
|---|---|
| Circuits six deep and across enclaves, on each kind of device. They were added, lowered, imported and removed, with moves, floors and nodes going off and on, while roots, managers and agents were killed, paused and cut, and disks emptied or rolled back | No excess and no unjustified refusal |
| A fault within milliseconds of a lowering and a move; 404 circuits on a lossy link, while enclaves followed jobs, split and merged | No excess |
| A restore and an accepted loss that lose a lowering, a new circuit and a named limit | Nodes stayed at their floors until both were confirmed |
| A root rolled back with its mark, of 3 and of 5 | The roots waited and said why |
| `node off` for running agents: cut from one side, deaf, at 50% loss, 0.9 s away | Always refused |
| 2 of 3 or 4 managers deaf | Settled in 1.1 to 1.2 s in the first run, with no drops |
| A fifth of an enclave cut from its manager; a slow leader; distant roots; 5 Mbit/s; damaged, repeated and reordered datagrams | Served again within 5 s in the first case, and no drops in the others |
| Limits that start while the roots or managers fail; a daily limit; a silent and a busy meter | In force on time |

## Faults found

| Fault | Fix |
|---|---|
| A load that was lowered or removed before the nodes obeyed it was called enforced, with the devices 150 kW above its ceiling. So was one that overdrawing devices passed | 929748f |
| `circuit set` and `circuit add` said enforced at a true 73.6 kW under 48 kW, while `circuit list` said `NOT in force`. Only the cap and named limits waited for overdrawing devices | 53989ef |
| Under a ramp of 20 kW/s, managers that woke from a pause of 3 to 4 s granted their old offers, and the settings rose by 220 kW in 20 ms | 80e657c |
| Agents that were paused for 2.7 to 3 s jumped back likewise | 6dbe030 |

None of the four granted more than a cap or a limit allowed.

## Does the check see anything?

It catches a device held 1 W over its rack for half a second, and an answer dated 1.5 s early. Four builds with a rule taken out each failed it:

| Taken out | Worst excess seen |
|---|---|
| A new part holds all of its enclave's watts | 21 kW |
| A raise needs room in its circuits | 6 kW |
| A limit is applied ahead of its start | 80 kW |
| A recovery waits for confirmation | 120 kW |

Three of its own alarms were wrong: a delayed link that also blocked new connections, a wait shorter than the 30 s for which `root_slow` stays,
and a comparison of histories that did not expect elections in them. Two more asked a ramp to slow floors, which it does not promise.

## Changes to older tests

Every change since 4703c60 to an existing fault test, simulator check or auditor rule was read. Drawn fault schedules are byte for byte the same
in 48 comparisons. No safety rule left the list of removals. Trap 1's new script fails without its rule in 4 phases of 5, and its twin under a circuit in all 5.
These were looser than before ([what became of each](reading-the-rigs.md#checks-that-had-become-looser)):

- 9eafd18 dropped a half failure along with the feature that met it: a leader that hears no agent, while an agent changes its port.
- c381e97 keeps an old cap in force in the simulator's checker for as long as the roots call its successor pending. The limit of 5 s still holds for settings and bounds.
- 3e3ad69 allows 24 W of unused power for each part of a full circuit. Seeds without circuits are judged as before.
- The estimator's test of nodes that dip apart now lets them be misled for 2% of the time. It is not a fault test.
- About two seeds in ten now draw a half failure, and some a schedule, in place of the story that they had.

## Not covered

Wrong or drifting clocks, summer time, more than 600 nodes, several machines, `misplaced_pct` and CPU, Slurm, the page and job records.
Sampling misses an excess that is shorter than the time between two sweeps. A root's outgoing TCP connections are not bound to its address, so a cut of one root
is sure to stop only its datagrams and the connections made to it.
