# A forced leaving before any base lowered no cap

**Found by** a review of [an earlier fix](leave-while-joining-keeps-cap.md), by a model. The site went on reserving the base, and the cluster kept its own, higher cap.

**Cause.** Only the site's offers named the base.

**Fix.** The ticket has the base too. It is used only by a forced leaving that knows no other, and not if the ticket says that it is another cluster's.

**Cost.** The ticket's base may be out of date, and a ticket of 0.4.0 has none.

**Test.** `TestAForcedLeavingBeforeAnyBaseGoesByTheTicket`.
