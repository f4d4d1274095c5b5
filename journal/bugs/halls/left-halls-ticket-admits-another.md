# The ticket of a hall that had left admitted a second cluster

**Found by** an independent test of halls, by a model (`left-halls-ticket-admits-another`). Both drew the one base: 290 kW under 200.

**Cause.** The site took any cluster for a hall that was outside, though one that has left is still on the feed.

**Fix.** A ticket stays with the first cluster that uses it. A cluster is known by its wrapped key, which new keys change, so it now remembers what it was known by when it left.

**Cost.** Another cluster needs `hall remove` and `hall add` to take the name.

**Test.** `TestATicketStaysWithTheClusterThatFirstUsedIt`.
