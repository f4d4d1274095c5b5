# Levelled floors broke a later limit, and cost a site watts

**Found by** an independent test of the core, by a model.

**How it showed.** One `floor set` lowered silent nodes' floors and raised others. The floors were then 115.2 kW under a limit of 104 that began later (`levelled-floors-break-a-later-limit`). In a hall the raises did wait, but the site reserved old and new floors together, and refused a cap above the bases (`levelled-floors-put-the-site-over`). 0.4.0 refused such a request.

**Cause.** Levelling was allowed because its raises wait for room. They waited only under the present ceiling, and the site was not told that they wait.

**Fix.** They also wait while the tightest limit to come, of the machine or a circuit, fits only after the others have fallen. A hall whose floors fit its base before and after tells its site of no more than that base.

**Test.** `TestLevelledFloorsWaitIfALaterLimitHasNoRoomForOldAndNew` and `TestASiteCountsNoMoreThanTheBaseOfAHallThatLevelsItsFloors`.

**What the fix broke.** Such a hall left its site with a cap of old and new floors together, while the site now kept only its base: 221 kW under 210 (`levelling-hall-leaves-above-its-base`, found by an independent test of the fix, by a model). The parting cap and the last word now use the same rule. So `site leave` is refused until those floors have fallen, or the base is raised. Letting it leave at its base failed the simulator's check that a saved cap fits the floors.

At first raises waited only if the floors would fit afterwards. A load that rose for a second made that untrue, and freed them (`passing-load-frees-levelled-floors`, found likewise).

The hall's lower figure also hid 11 kW of an overdraw, which is counted from each node's new floor (`levelling-hall-hides-overdraw`, found likewise). A hall with an overdraw or a trial tells of old and new floors together (`TestAHallThatLevelsItsFloorsTellsOfAWholeOverdraw`).
The same held with no hall: no watts were kept for an overdrawn node's waiting raise (`levelled-floors-hide-overdraw`, `TestRoomIsMadeForAnOverdrawWhoseRaisedFloorWaits`). They are now.
