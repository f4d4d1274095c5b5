# A hall's unused base reaches nobody

**Found by** [an independent record of a site](../../promise-check-halls.md), by a model (`unused-base-breaks-reuse`). Still open.

**How it shows.** Under a cap of 300 kW, an idle hall has a base of 150 and draws 76.8. The other hall's job wants 185.6 and gets 150, so `reuse` breaks.

**Cause.** The site reserves every base, used or not.

**Attempts,** in the simulator. Both prototypes lent a fixed 70 kW, to see what any rule could gain at best.

| Option | Misplaced | `reuse` | `cap` |
|---|---|---|---|
| As it is | 13.62% | broken | held |
| The site lends what the hall does not draw | 0% | held | broken: the settings pass it by 70 kW, since the idle hall still grants its base |
| The hall also gives those watts up | 0.03% | held | broken: the settings fit, but bases and loans pass it by 70 kW in the ledger. Cut off and then busy, the hall lacks its base, with 11.5% misplaced |
| No change, and a base of 80 kW | 0.03% | held | held |

**No controller can keep both promises here.** For `cap`, the audit demands that the ledger reserves all bases, that bases and loans fit the cap, and that a hall stays within its base and its loan.
So the busy hall has at most 300 − 150 = 150 kW, and `reuse` owes it 185.6.

A fix must therefore weaken what a base is. Lent watts return only when the borrower's leases have ended: after about 5 s, or never if its nodes have holds. Until then the lender would be held under its base, which the manual rules out.
`hall base` lets an operator make that trade, and cuts no job whose share stays.

**What was built.** `hall minimum` is that weaker base, beside the old one. The hall puts that much of its wants into the first knots of its curve, where jobs' minimums are, so the site needs no rule for it.
A hall with a low base and a high minimum gets its watts before any job elsewhere, and lends them while it is idle. The script still fails, since its scenario has a high base, and the audit's ideal knows no bases.
We did not teach the audit to take bases for floors: that would excuse the waste, and not end it. A hall of 0.5.0 ignores its minimum.

**Test.** `TestAHallGetsItsMinimumBeforeHighJobsElsewhereAndLendsItWhileIdle`.
