# A hall wrote its site's dead addresses over a new ticket's

**Found by** an independent test of halls, by a model (`new-ticket-loses-its-addresses`). Its joining was called enforced, and it never reached the site.

**Cause.** The leader kept the last list of the site's roots, and committed it again once the joining had reset the version. A repeated joining waited for nothing.

**Fix.** The leader forgets a list once the log has it. A repeated joining waits until the site has answered it.

**Test.** `TestAHallKeepsTheAddressesOfANewTicket` and `TestJoiningAgainWaitsForTheSite`.
