# The simulator held a cut-off `keep` hall to a lowering that it could not hear of

**Found by** site seed 300000011626, one of 1,800.

**How it showed.** A hall whose nodes all keep their settings had been cut off for 2 s when its site lowered the cap to 18,838 W. The other halls went to their bases, and 5 s later the settings were still 19,133 W. The checker said that `cap` broke.

**Cause.** The checker, and not the product. Such a hall keeps its loan, and [a lowering is then met only if the kept settings fit it](../../../docs/reference/promises.md#nodes-that-may-not-fall). The site did not call the cap enforced.
The checker knew that term for silent nodes, but not for a hall whose own managers still renew them.

**Fix.** Once no offer has reached such a hall for 1.8 s, its settings count as out of reach, as a silent node's do. A lowering that has room for them still has 5 s, and one that has none gets 5 s from the hall's return.

**Tests.** `TestALoweringUnderAKeptLoanWaitsForItsHallAndSaysSo`.
