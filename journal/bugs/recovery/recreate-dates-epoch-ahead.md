# A cluster that was created again had an epoch up to a day ahead

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `root --create --accept-loss`, with all clocks right, agents went back to the replaced cluster and its cap (`faults/recovery/recreate-dates-epoch-ahead.sh`). A backup that was
restored that day got no agent of 0.2.0 back (`restore-after-recreate-floors.sh`), and a job that was resumed by hand went unbilled (`resumed-after-recreate.sh`).

**Cause.** Such a cluster is created and recovered in one entry, so its clock equals its last epoch. That was taken for a clock that is behind, which adds the time of day.

**Fix.** A recovery in the second of the last epoch takes the next second. One that an earlier cluster sets off is now dated by the present too, and not by the creation.

**Test.** `TestARecoveryInTheSecondOfTheLastEpochIsNotDatedAhead`.
