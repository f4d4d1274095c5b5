# A dated run paid for time that a kept record had

**Found by** an independent check of the promises, by a model. In `books-restore`, seed 7102, two jobs both paid for 0.27 s of a node.

**Cause.** That run was not traced, but a test shows this way to the same result. Slurm dates in whole seconds, so a revived run can reach into its successor's kept record. It gave way only if that record outranked it, and a kept record is not counted again.

**Fix.** A revived run also gives way to any other job's kept record that has no gap.

**Test.** `TestARevivedRunDoesNotPayWhereADateTakesItIntoAKeptRecord`.
