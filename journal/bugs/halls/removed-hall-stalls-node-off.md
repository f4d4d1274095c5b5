# A hall without its site could not free the watts of dead nodes

**Found by** a seed of the simulator (`removed-hall-stalls-node-off`). `node off` got no answer.

**Cause.** See [the third stall](three-stalls.md). Rosters waited until all that was held fitted the base, and only `node off`, which needs a roster, could bring that about.

**Fix.** A manager gets its roster once it has acknowledged an offer that was made from the base alone. It can then grant no borrowed watt, whatever dead nodes still hold.

**Test.** `TestALoneHallFreesTheWattsOfDeadNodesThatHaveBecomeSlower`.
