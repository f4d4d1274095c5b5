# A cluster of four roots could not change its keys

**Found by** an independent test of recoveries, by a model.

**How it showed.** `init` refused today's roots (`faults/roots/four-roots-cannot-change-keys.sh`).

**Cause.** It took only 3 or 5, though `root add` allows up to 7.

**Fix.** It takes from 3 to 7.

**Tests.** `TestCreateTakesTheRootsOfAGrownCluster`.
