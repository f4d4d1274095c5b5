# What operators are told

## The problem

Each of these was seen with real processes, by reading the devices from outside:

| Case | Shown | True |
|---|---|---|
| Devices held at 3.1 kW from outside | 128 kW, "enforced" | 160 kW |
| Silent nodes | 0 W of draw and setting | their floors |
| A lowering raised again before it took effect | "enforced", exit 0 | never in force |
| Most roots' disks full | no warning, leader ready | nothing can be saved |

They had one cause: every answer was read off the ledger, which says what obedient, answering nodes may have.

## Unknown readings

The options for a total that includes silent nodes were weighed on paper; only the third was built.

| Option | Why not |
|---|---|
| Leave them out, and count them apart | every alert and graph on `draw_watts` still falls when nodes go silent, which is the dangerous direction |
| `null` for the whole total | among 9,600 nodes one is nearly always silent |
| The most that they may draw, with that part given apart | chosen. Old consumers err on the safe side, and the CLI and the page show a range |

One node's draw is `null`. Machines outside the enclaves (removed, unknown, twins) count at their reserved floors.

## "Enforced"

The ledger decides, and sensors can veto: what departing devices draw above their grants is added to `enforced_w`, and a cap's revision is
not enforced while that passes it. So a revision can go back from enforced to waiting.
The excess is read from the last half-second sample, so a lowering waits for no extra capture unless the leader is new or some device departs.

At first the veto was kept out of the log, for fear of sensor noise on the roots' disks. It was then forgotten too easily: with devices
at 215.7 kW under 190 kW, the cap was "enforced" after an election, for 1 to 4 s after their agent restarted, and while it was paused.

| Where to remember an overdraw (weighed on paper) | What loses it |
|---|---|
| The manager | a takeover while the agent is silent |
| The manager and the leader | a takeover and an election, in either order, while the agent is silent |
| The log (chosen) | nothing but a recovery from older data. Only its start, its end and changes of 5% are written |

A record ends when the agent reports a reading within settings that it has seen for a whole window. "Not departing" would not do: a new
agent says that too.

What is left: a removed node has no readings, and counts at its floor even if it was held higher. And a device that acknowledges a setting and ignores it is known only from its sensor, a second or two later. A lowering
that finishes first is called enforced, and `status` then takes that back.

## Reads after a change

`job list`, `node list` and `why` wait for readings from after the last change. Managers sent those once a second, which made these the slowest
of the operators' commands that wait for no lease. The leader now asks for them at once, at most once for each capture.

| Nodes | Before: median, worst | After |
|---|---|---|
| 480 | 835, 1,243 ms | 103, 179 ms |
| 9,600 | 1,237, 1,353 ms | 186, 271 ms |

These are 20 lowerings each, on 32 cores with other work, with the CLI's start included. The 9,600 nodes sampled twice a second.

## Wrong guesses

- Adding the excess to `status` was thought to be enough. In a run by hand, `cap set` still printed "enforced after 150ms" beside it.
- `enforced_w` was clipped to nodes × the default maximum. With node types, that hides an excess on larger nodes.
- A manager's figure for a silent node was taken as a bound. After a recovery the manager knows no floor for it, so it was 0 W again.
- Once wants were clipped to a node's range, no node at its maximum was "throttled", and `why` never named the hardware.
- Enclaves' totals were summed as if they were of one instant. Watts that had just moved were counted twice, and the plot's settings passed a cap that was kept.
  Every sum of settings is now bounded by the floors and what the ledger holds. Draw is not, or a real excess would be hidden.

## Details beyond the manual

A silent node is counted at its floor, or at what its hold reserves. The preview of `ramp set` goes by each job's dips in the last 5 minutes.
