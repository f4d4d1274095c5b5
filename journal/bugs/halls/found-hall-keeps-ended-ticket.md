# A hall that a recovery had found could never lose its ticket

**Found by** an independent test of halls, by a model (`found-hall-keeps-ended-ticket`). After `hall remove` it joined again, with a base that nobody had given it.

**Cause.** Any serial in a recovery's gap was taken for a lost hall, for ever.

**Fix.** The site records the removal of such a hall. It also finds no cluster that is only joining, since that has no base to lose, and its removal may lie in the gap too. Ending the search with the recovery was not chosen: a hall may be cut off for longer.

**Cost.** A hall whose adding was lost before it had a base must be added again.

**Test.** `TestARestoredSiteFindsNoHallByAnEndedTicket`.
