# Under loss, job notices kept a roster from arriving

**Found by** an independent test of takeovers, by a model.

**How it showed.** With 20% loss from all roots, 50 notices a second and a manager's death, 512 nodes fell once.

**Cause.** Each notice gave the next copy of the roster a new version, and a manager drops the pages of an older one.

**Fix.** Copies keep their version until the manager has the members. They may carry newer jobs than that version says, which does no harm, as the jobs are sent again afterwards.

**Test.** `TestCopiesOfARosterAddUpWhileJobsStart`. The run on real processes had no script, and was not repeated.
