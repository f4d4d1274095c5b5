# No room was kept for a hung node's higher floor

**Found by** a review of the contract, by a model. No release had it.

**How it showed.** Sixteen nodes hung at 2.5 kW, and their floors were raised to 3 kW. The others kept 120 kW, where those floors leave 112 kW.

**Cause.** [The whole raise was put off](../sharing/floor-of-hung-nodes-counts-twice.md), although the kept setting covers only a part of it.

**Fix.** Only that part is left out of the room. Reserving every raise at once would be simpler, but brings back the loss of 19 kW that putting them off had ended.

**Cost.** A manager that never heard the node does not know its setting. If a node falls silent during a takeover, its raise therefore counts twice, as in 0.4.0.

**Test.** `TestRoomIsKeptOnceForAHungNodesFloorAboveItsSetting`; script `hung-nodes-floor-is-not-reserved`.
