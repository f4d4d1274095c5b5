# A slow `sdiag` stopped all dating

**Found by** an independent test of bills, by a model. With an `sdiag` of 1.2 s and an hour in which no job ended, nothing was dated again, and nothing warned.

**Cause.** Without `sdiag`, the database is believed up to its newest end. That was sought only in the hour after the bookmark.

**Fix.** It is sought backwards from the present. `sdiag` gets 3 s, and reconciliation warns if jobs are listed while dating is 2 minutes behind.

**Cost.** At least one more call of `sacct` whenever `sdiag` fails or shows a backlog.

**Test.** `TestDatingPassesAnHourWithNoEndThoughSdiagFails`; on real processes `slow-sdiag-stops-dating`.
