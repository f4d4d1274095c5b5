# A site's restore gave a hall to the first cluster that spoke

**Found by** an independent test of halls, by a model (`site-restore-passes-ticket-on`). A cluster that had been turned away took the hall, and the true one was a stranger for good.

**Cause.** A recovery forgets every enclave's manager, and a hall's manager was the only record of its cluster.

**Fix.** A recovery keeps which cluster it was. If the backup is from before any had joined, the first to speak still gets the hall, and the site warns of the other.

**Test.** `TestATicketStaysWithTheClusterThatFirstUsedIt`.
