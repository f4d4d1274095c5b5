# A job's idle ranks kept taking its busy ranks' watts

**Found by** an independent test of reuse, by a model.

**How it showed.** On `bmc`, a steady job had 20 busy nodes and 44 nearly idle ones in each enclave. Up to a tenth of the cap lay undrawn for over 10 s (`idle-ranks-strand-watts`).

**Cause.** Each search for a plateau lifted all nodes to the job's mean height. [Room for all of a job's nodes](parallel-job-held-back.md) made it worse, at 13.5% of the cap:
when the busy nodes got their watts back, that passed for a rise, and the idle ones took them again.

**Fix.** A node that has room, and has long drawn under a third of what the busy ones draw above their lowest settings, is left out of searches and leaps.

**Test:** `TestAJobsIdleRanksLeaveItsWattsToTheBusyOnes`.
