# A hall's new leader took floors above its base for a loan

**Found by** the last sweep of seeds, in 100320000205. The sum is the same in 0.6.0.

**How it showed.** All nodes of a hall kept their settings, and a machine that had been found took its floors 2.6 kW over its base. The hall was cut off from its site, and then changed its leader. It leased 3,449 W where the site held 806 W for it.

**Cause.** A new leader that cannot reach the site works the kept loan out as the floors and the leases, less the base. But a loan counts from the floors if those are higher, so their excess was leased once more.

**Fix.** It counts from the higher of the two.

**What is left.** An independent test of the fix, by a model, found that the same sum leaves out a load that the hall pays for, so each new leader takes it off again (`keeping-halls-new-leader-pays-a-load-twice`). That is safe for the cap.
Adding the load is not: one that has just risen is not yet off the leases, and would then pass for a loan. The log would have to say what was paid.

**Tests.** `TestANewLeaderTakesNoFloorsAboveTheBaseForAKeptLoan`, and the script `found-floors-pass-for-a-kept-loan`, in which the settings had reached 325 kW under a site's cap of 300.
