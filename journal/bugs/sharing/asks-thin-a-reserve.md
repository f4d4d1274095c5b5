# Beside budgets of writes, a quarantine's reserve was thinned like a raise

With a budget forced on every device, `TestAJoiningWhoseLoanCoversAQuarantineIsEnforced` never ended. The hall needed a loan of 1,100 W for its quarantined device, and got 1,078.

Cuts that are not worth a write leave less for all raises alike, and cuts are called for only if a tenth of the raises is missing. A reserve counted as a raise, so it could stay 2% short for good.
It now counts as watts that the hall or the enclave already has, so the others are cut for it at once.

In the same trial a lower base was called enforced at once. The freed base passes to the hall's loan, and the hall went on asking for it, so it was never cut to its share. Its ask is now ignored until it has been.

**Tests.** `TestRation` and `TestALowerBaseOfAHallWithBudgetsIsEnforcedOnlyByItsCuts`.
