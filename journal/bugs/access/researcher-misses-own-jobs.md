# A researcher was told that its own ended job did not exist

**Found by** an independent test of access, by a model (`researchers-ended-array-is-denied`, `reused-id-hides-a-researchers-job`).

**Cause.** Tasks were looked for only among running jobs. An id's runs were cut to the newest 20 before they were filtered by user.

**Fix.** The records are asked for the user's runs, and for its tasks.

**Test.** `TestAResearcherFindsItsEndedArrayAndItsJobUnderAReusedID`.
