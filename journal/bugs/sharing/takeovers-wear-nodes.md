# Takeovers, moves and a meter's ceiling wore nodes

Machines of 256 `redfish` nodes, whose jobs turn over, ran for 70 s with a takeover every 3 s, with moves, or behind a meter whose other loads kept rising. Behind the meter, 79 and 127 nodes wore.

| Cause | Now |
|---|---|
| Each fall of the ceiling cut every node by a few watts, also those with no write in hand. A deep cut was not counted at all | A forced cut takes at least 2% of the range from the nodes that can pay, and up to 15% as their writes run out. Those stand in for the others |
| A cap that fell by 40% of the range a minute cost 9 writes a minute, though those are outside the budget | While cuts keep coming, all are that deep, and a raise must leave two writes. It costs under 6.5 |
| Each new manager gave a node one write on trust, and a move began its count afresh | Grants carry the count, and the agent hands it on |
| A successor renewed the setting that had landed, and so undid a write that was still landing. Takeovers in a row flipped a node between two settings | The agent also reports its last grant |
| A successor first took every node to be at its floor, and then took a first reading in a dip for the demand. Having no writes in hand had hidden that | A job that is taken over wants what it has, until it has been read for 7 s |

We first had the agent count for itself. But an agent need not know its device's budget, which the operator registers.
No node wears in those six runs now. A node with no write in hand is still cut if the others cannot stand in, since safety outranks the budget.

**Tests.** `TestBudgetsOfWritesAreKept`, `TestMovesWearNoNode`, `TestACapThatFallsInSmallStepsCostsFewWrites` and `TestAJobThatIsTakenOverInADipKeepsItsWatts`.
