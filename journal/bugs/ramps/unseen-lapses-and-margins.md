# Unseen lapses, unheard enclaves and margins broke a ramp

Four seeds failed, while 12,000 fresh ones passed. So two stories were narrowed by hand to make the failures common. The checker was right each time, and is unchanged.

| story | before | after |
|---|---|---|
| An outage ends within a third of a second of the last lease | 1 of 800 seeds fail | 0 of the same 800 |
| An idle rack wakes beside nodes that have cushions | 3 of 800 | 0 of those and 800 more |

## A lease ran out unknown to its manager (2000753001063)

A paused manager with a slow clock woke to an old report, and renewed a lease that had ended 260 ms before. The node jumped by 1.3 kW.

**Fix.** Under a ramp, the agent drops a grant that answers a report from before the lapse, and the manager takes the fall from the next report.
The first version let that report wait for its back-off. The manager cut the node meanwhile, and passed its watts to others. So the agent now reports at once, and that gap is one round trip.

**Not chosen.** The manager could assume the worst drift. An outage of 2.5 to 2.8 s would then cost watts though no lease had ended.

## A new leader took an unheard enclave to draw nothing (2500964040098)

The leader and a manager died just before a dip. The dip was set against a draw that lacked 2.7 kW, so it seemed to pass the band.

**Fix.** An enclave's offer stands for its draw until it is heard. That is too high, so the rest of the dip is kept, and judged then.

That fix trusted a successor as soon as it had heard one node. In seed 2500900250382 it had heard one of four, and a dip within the band cost 2.4 kW.
So the earlier figure now stands as far as the nodes that a successor has yet to hear may hold it.

## Cushions and rounding added up (2000900130226, 2000750004298)

The allowance stood 550 W above the draw: 405 W of cushions, 132 W for the root's rounding, and the lead. Blaming the cushions alone was a wrong guess.

| option | result |
|---|---|
| No room for the coarse step, and fine steps under a ramp | The seeds pass. But the wants' jitter wore the settings down to the draw, and an `inband` job was billed 2,989 throttled node-seconds for a true 1,472 |
| **Fine steps, and the cushions count towards that room** | The seeds pass, and the bill is as before. 32 `bmc` nodes rise by 1.2 kW where they rose by 1.9 |

The room is about 2% of one enclave's range. The manual had left it out, and now names it.

## A slow handover took two writes

`slow-handover-swings-ramp` once showed 1,066 ms, and 1 of 12 runs on a busy host showed 946. Its samples showed two faults, and the simulator gave both.

| change, each on top of the last | 32 `bmc` nodes pass 9.6 kW on, and half of the acknowledgements are 30 ms late |
|---|---|
| none | 20.8 kW are cut. While the level waited for the root, it took the low job to its floors |
| A slow node's cut waits for the root too, at most 20 ms | The draw is short for 1.12 s. The first acknowledgements raised every node a little, and the rest queued behind that write |
| A slow node is raised whole | Under 0.75 s |

On real processes, 12 runs of 12 went to the floors before, and none of 12 after. The draw was short for 271 to 545 ms before and 313 to 677 after, in runs that were not alternated, and in which the old build passed too.
A stall of over 250 ms can still fail the script. Both rules apply only under a ramp; nobody has measured them without one.

With all these changes, `halcyon-day` under 2 MW/min misplaces the same on `ideal` and `inband`, and 23.05% for 23.14% on `bmc`.

## Moves lost watts (2000900360234, 2000900400316)

The allowance kept watts in transit for 2 s. In the first seed a node was cut off for 2 s just after its move began, so its new manager heard it a moment too late. The allowance had lost 1.2 kW by then,
and those came back only at the rate (`silent-mover-is-ramped-back`).

In the second, `bmc` nodes were merged and at once moved again. The leader took the fall of all enclaves' leaving watts for those that had left. So 747 W that began to leave in the same turn hid as many, and 0.5 kW were lost.

**Fix.** While fewer nodes answer than before the moves, their watts stay in transit for a lease's term longer. Watts that begin to leave are counted as each summary comes.
3,000 fresh seeds pass, half of them with a band.

**Tests.** `TestANodeThatFallsSilentAsItMovesKeepsItsWattsOnARamp` and `TestOneMoveHidesNoOtherFromARamp`.
