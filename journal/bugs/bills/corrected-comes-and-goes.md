# A run's `corrected` changed between two reads of the same figures

**Found by** an independent check of a record under faults, once. The record was not kept, so the cause was read in the code.

**Cause.** A run whose next record is about to be saved is described from the book, and that description never said `corrected`. So new figures showed up to 3 s before their flag, and a run that was corrected twice lost it in between.

**Fix.** The description and the saved record use one test for whether anything has changed.

**Test.** `TestARunIsCalledCorrectedFromWhenItIsShownSo`.
