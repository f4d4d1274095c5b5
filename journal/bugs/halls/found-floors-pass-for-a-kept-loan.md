# A hall's new leader took floors above its base for a loan

**Found by** the last sweep of seeds, in 100320000205. The sum is the same in 0.6.0.

**How it showed.** All nodes of a hall kept their settings, and a machine that had been found took its floors 2.6 kW over its base. The hall was cut off from its site, and then changed its leader. It leased 3,449 W where the site held 806 W for it.

**Cause.** A new leader that cannot reach the site works the kept loan out as the floors and the leases, less the base. But a loan counts from the floors if those are higher, so their excess was leased once more.

**Fix.** It counts from the higher of the two.

**Test.** `TestANewLeaderTakesNoFloorsAboveTheBaseForAKeptLoan`. It has no script on real processes.
