# Nodes that never stopped moving kept watts on the ramp that nobody drew

**Found by** the ramp seeds from 2,200 billion: 7 of the first 600, all on `bmc`.

**How it showed.** An enclave was split or merged every 6 s. A limit on other nodes was then lifted, and the draw rose by up to 1.2 kW in 3 s, under 600 W a minute.

**Cause.** The allowance follows the wants. A slow node that is moved again before it has climbed back keeps wanting watts that it never draws, and nodes that stay put could take those at once.

**Fix.** The allowance is also held to the most that was drawn lately, with the cushions. That covers any cause that keeps watts in transit.

| Bound | Of 600 such seeds, fail | Of 500 or 1,500 with harmless changes, lose watts |
|---|---|---|
| None | 7 | 1 in 4,000 |
| The settings, over two handovers and a term | 6: a setting is granted long before it is drawn | 0 |
| The draw, over as long | 0 | 2 of 500: a moved `bmc` node needs longer to climb back |
| The draw, over three handovers and a term | 0 of 800 | 5 of 1,500, each after a lower floor |
| **That, moved along with what a lower floor uncovers** | 0 of 800 | 0 of 1,500 |

**Cost.** Under ceaseless moves, watts that go undrawn for 15 s on `bmc` come back only at the rate.

**Tests.** `TestARampFollowsTheDrawOfNodesThatNeverStopMoving` plays two of the seven, and `TestRampSeeds` two of the five. An enclave whose silent nodes have holds counts at all that it holds.
