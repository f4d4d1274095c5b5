# The upgrade applied next month's limit at once

**Found by** an independent test of the upgrade, by a model (`upgrade-applies-next-months-limit-at-once`). It was never released.

**How it showed.** At the switch to format 7, and with no other change, a machine with holds fell from 190 to 100 kW.

**Cause.** 0.6.0 called a later limit enforced by the loads' readings. The switch [promised](../../promised-room.md) every such limit its room by their fallbacks.

**Fix.** The switch promises only the limits that have that room.

**Cost.** The others stay as 0.6.0 left them: called enforced, and passed if nodes with holds hang while a meter is silent. The changelog says to add them again, and they are then enforced only once they are met.

**Test.** `TestAnUpgradePromisesOnlyTheLimitsThatHaveRoom`.
