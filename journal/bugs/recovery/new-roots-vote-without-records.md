# Moving the roots lost most records of jobs

**Found by** an independent test of changes of roots, by a model.

**How it showed.** Three roots were added and the old three removed, with no fault. Most of 200,000 records were lost (`faults/roots/new-roots-vote-without-records.sh`).

**Cause.** A goroutine told the replica only of changes in whether records were being copied, and began by assuming that it had said yes. So a root that copied from its start never held up anything.

**Fix.** The loop works out the hold before every step of the replica. There is no second copy of it to go stale.

**What lost, and wrong guesses.** A first version also set the hold after each entry. Long entries are applied beside the loop, so that was a data race.

**Cost.** A new root votes later, as the manual always said. While a working root lacks records, no working root is removed.

**Tests.** `TestANewRootVotesOnlyOnceItHasTheRecords`.
