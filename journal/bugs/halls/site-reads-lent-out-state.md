# A site read its state while that was lent out

**Found by** a review of the code, by a model. It was not seen on real processes.

**Cause.** Each offer to a hall looked up the hall's base in the state, even while another goroutine applied a long entry. A recovery in place would have raced with that.

**Fix.** The leader keeps each hall's record as of the last entry, and offers use that.

**Test.** `TestASiteRenewsALoanWithoutALookAtItsState`.
