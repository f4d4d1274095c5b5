# A lower `max` shrank the reserve of a node that nothing capped

**Found by** an independent test of Redfish, by a model.

**Seen.** 10.1 kW was drawn for good under an "enforced" 9 kW.

**Cause.** The reserve followed the registered sheet.

**Fix.** It is [one stored fact](../../unlimited-machines.md), which no request lowers.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `lower-max-shrinks-an-unheard-bmcs-reserve`.
