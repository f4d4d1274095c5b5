# Sharing a setting among parts

**Overturned in part:** since [what-seeds-showed](what-seeds-showed.md), a part that is held back climbs in steps. That entry has the later figures.

## The problem

The tree holds one lease a node, and many nodes have no limit that covers the whole. Their packages and GPUs must share the setting, and watts can move between two of them only after a `settle`.

## By demand, or evenly

`go test ./internal/node/guard -bench Sharing -benchtime 1x` runs the guard on a model for ten minutes: two packages of 100 to 400 W, four GPUs of 200 to 700 W, and 300 W more, here under 2.6 kW.
Each part's demand is drawn anew about once in each phase, by itself (*apart*) or with the others of its kind (*together*). Quick parts settle in 100 or 300 ms and err by 1%. Slow ones are as the drivers assume: 1 s and 5%.
The even split is the same guard with no readings. The figures are the percentage of energy that the setting allowed and the parts wanted, but did not get.

| Phase | Apart: even | quick | slow | Together: even | quick | slow |
|---|---|---|---|---|---|---|
| 0.3 s | 9.4 | 9.1 | 9.8 | 3.7 | 3.7 | 4.1 |
| 1 s | 9.4 | 6.1 | 9.2 | 3.9 | 2.1 | 4.1 |
| 3 s | 9.7 | 3.0 | 6.2 | 3.4 | 1.1 | 2.9 |
| 10 s | 9.2 | 1.5 | 3.5 | 4.0 | 0.5 | 1.1 |
| 60 s | 9.3 | 1.3 | 2.5 | 1.9 | 0.1 | 0.2 |

Sharing wins once demand lasts for a few `settle`s, and loses at most 0.4 points when it does not. The demands are drawn, and no real node has been measured.

At first a part that was held back wanted its highest limit, to reach its fair share in one move. [The seeds overturned that](what-seeds-showed.md#nodes-made-of-parts), and have the present figures. Nothing is written while no part would gain.
The targets stay still during a cut, or a part that was done could be asked to fall again and miss the deadline.

## What the node reads

A manager sees one draw against one setting, and takes a node that draws less to be content.

| Reading | Verdict |
|---|---|
| The parts' sum | Never reaches the setting, which includes the rest of the node |
| That, plus the rest at its worst | An idle GPU draws 50 W and ties up its lowest limit of 200 W. A node with a starved GPU beside it reads 230 W under a setting of 1 kW, for good |
| What the parts need | Right for the manager, and bills jobs for watts that nothing drew |
| **Both: the draw, and what is tied up besides** | Chosen. The agent's gauge takes their sum, and tallies take the draw |

The rest is in the draw at its worst, unless a meter covers the node. That overstates jobs' energy, but leaving it out would understate the draw under a circuit's limit, which is the worse mistake.

Sensors with different windows can show the same watts twice just after they have moved. The agent would take that for a device that ignores its grants, and hold the node at its floor for 10 s.
So the sum is cut to the node's recent setting, but only while each part's reading fits its own limit.
