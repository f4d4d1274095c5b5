# A run between two restores was lost

**Found by** the billing seeds 971007427, 971008334 and 971009030. A list started a job anew after a restore, and another restore followed within 10 s. That run was in no record and no gap.

**Cause.** Its only copy in `jobs.db` was made as it began, and the book refused a copy of no length.

**Fix.** The book takes such a copy. The run's nodes then say how long it went on, and the rest is a gap.

**What failed.** That alone made the roots' records differ in the third seed, which was [another bug](job-count-depends-on-order.md).

**Test.** `TestACopyOfARunThatHadJustBegunLeavesAGap` and `TestBillingSeedsThatOnceFailed`.
