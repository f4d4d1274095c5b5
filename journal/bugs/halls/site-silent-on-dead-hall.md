# A site had no warning when a hall's nodes fell

**Found by** an independent test of halls, by a model (`site-silent-on-dead-hall`). Half of its nodes were at their floors.

**Cause.** It warned only of halls whose roots were silent.

**Fix.** It now raises `nodes_silent`, and names the halls. The fall itself is still only in the hall's history.

**Test.** `TestASiteWarnsOfAHallsSilentNodes`.
