# A restored site held needless elections

**Found by** an independent test of recent fixes, by a model (`site-restore-blames-its-roots`). Two elections followed a plain restore, and `status` then called two sound roots slow.

**Cause.** Since [the fix for rehearsals](site-rehearsal-takes-a-hall.md), a hall follows a restored site only after 1.8 s. Meanwhile it said that it got no answer, so each of the site's leaders handed over.

**Fix.** An offer from a restore counts as an answer, even before the hall follows it.

**Test.** `TestAHallDoesNotComplainOfARestoredSiteThatAnswers`.
