# The first list hid the time that its jobs had already run

**Found by** an independent test of bills, by a model. A job of 330 s had 25 s, and no gap.

**Cause.** A list's dates were used only if there had been a list before.

**Fix.** From format 5 on, the first list starts a job at the date that it gives. The time since is measured if the agents have it, and is otherwise a gap.

**What failed.** Moving the starts afterwards, as later lists do, missed the jobs that the parts of a long list had started.

**Test.** `TestTheFirstListDatesTheStartsOfItsJobs`; on real processes `first-list-hides-earlier-time`.
