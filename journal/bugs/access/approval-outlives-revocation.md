# An approval from before a revocation gave a session

**Found by** an independent test of access, by a model (`earlier-approval-outlives-revocation`).

**Cause.** A session was dated by the last poll, which the person can put off.

**Fix.** The roots sign each device code with the revision at which they got it, and the session dates from then. The ID token's own dates lost, since they are by the provider's clock, and many providers make the token only at the poll.

**Cost.** A sign-in that is under way at an upgrade, or at a revocation, must be begun again.

**Test.** `TestAnApprovalFromBeforeARevocationGivesNoSession`.
