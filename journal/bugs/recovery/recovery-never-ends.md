# A recovery did not end while leaders kept changing

**Found by** an earlier independent check, by a model.

**How it showed.** With processes that stalled every half second, a restored cluster kept every node at its floor for as long as the stalls went on.

**Cause.** A recovery ends after 12 s in which no further machine is found. The leader counted them, and each election began the count anew.

**Fix.** Every root counts, since agents announce themselves to all. A follower may hear a machine that the leader of the time never saves.
So a root that takes office keeps only the quiet since the last announcement that was news to it.

**Tests.** `TestARecoveryEndsThoughNoLeaderLasts` and `TestANewLeaderWaitsForNewsThatWasNeverSaved`.

**Cost.** During a recovery a follower compares each announcement with its state.
