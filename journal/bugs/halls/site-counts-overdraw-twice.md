# A site's status counted an overdraw twice

**Found by** an independent test of halls, by a model (`site-counts-overdraw-twice`). It said that the nodes may take 357.5 kW when they could take 300, and asked for a higher base.

**Cause.** The overdraw was [among the floors](overdraw-blocks-site-lowering.md), and the sensors' excess was added to those.

**Fix.** It is no longer among the floors. Some of it may lie within the base, so that part is taken off the excess.

**Test.** `TestAHallsOverdrawIsSetAsideOnceAndRefusesNoCap`.
