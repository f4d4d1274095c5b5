# A site said that its cap was not in force, though a hall had made room for its own load

**Found by** a model that ran a site by the manual.

**How it showed.** A hall's load did not fit above the bases, so the hall took it off its own nodes. The devices fitted, and the site said `NOT in force` for as long as the load lasted.

**Cause.** The site counted the whole base, and the whole of that part of the load.

**Fix.** Its pings already say how much the hall has paid. The site now leaves that out, once a summary is as new as the ping, so that the sensors' proof covers the cuts.

**Test.** `TestASiteIsInForceOnceAHallHasTakenItsLoadOffItsOwnNodes`.
