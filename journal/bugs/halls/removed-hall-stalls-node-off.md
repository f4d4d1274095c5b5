# A hall without its site could not free the watts of dead nodes

**Found by** a seed of the simulator (`removed-hall-stalls-node-off`). `node off` got no answer. `removed-hall-stalls-replaced-nodes` adds the rest of the seed's story, in which other machines take the dead nodes' names and the floors pass the base.

**Cause.** See [the third stall](three-stalls.md). Rosters waited until all that was held fitted the base, and only `node off`, which needs a roster, could bring that about.

**Fix.** A manager gets its roster once it has acknowledged an offer that was made from the base alone. It can then grant no borrowed watt, whatever dead nodes still hold. With this change alone, the seed itself (300900300745) passes at the commit where it failed.

**Test.** `TestALoneHallFreesTheWattsOfDeadNodesThatHaveBecomeSlower`.
