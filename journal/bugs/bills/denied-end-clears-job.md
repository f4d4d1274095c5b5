# A denied `job end` shortened a revived job's gap

**Found by** a model that read the code. It did not show on real processes; the state machine reproduces it.

**Cause.** The book was told of every end request, whether or not it had been carried out.

**Fix.** From format 5 on, only of those that were.

**Test.** `TestADeniedEndSaysNothingOfARevivedJob`.
