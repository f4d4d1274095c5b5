# On `redfish`, a cut or a dip passed for a job's need

**Found by** a [comparison with 0.6.0](../../steps-for-writes.md#what-failed), by a model. The long dip was first seen by an independent test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job that needed 89% of its range wanted 69% for the rest of the run | It was cut twice. Its reading at the first cut's setting passed for a free one | Such a reading stays pinned | `TestAReadingBetweenTwoCutsShowsNoNeed` |
| A job that swings quickly stayed at 44%, with peaks of 69% | A reading 5% under its bound ended its hunger | A dip is 2% deep, and not 7% | `TestAShallowDipDoesNotEndAJobsHunger` |
| After a long dip a job was guessed to need 42%, though it had drawn 61% | Nothing remembered that | No guess is under what the job has drawn | `TestAJobThatReturnsFromALongDipIsGuessedToNeedWhatItDrew` |
| A cut landed as a checkpoint ended, and took the nodes' last writes | Any fall was lasting after 6 s | A deep one has 8 s. With a lap and the reading's delay, `reuse` allows no more | `TestAWantOutlastsACheckpointOfSixSeconds` |

**What is left.** A dip of 10 to 20 s still costs two writes and a lap, and such jobs break `reuse` more often than with 0.6.0.
