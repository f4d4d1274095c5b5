# Lessons: tokens and keys

- **A backup cannot show that nothing was revoked after it.** A restore first trusted every token that it had, and a revoked one raised the cap. Now a recovery doubts all
  access until a person confirms it ([entry](recovery-revives-access.md)).
- **Each fix that shut a thief out also locked the admin out.** That happened three times ([1](recovery-revives-access.md), [2](accept-loss-locks-out.md), [3](second-loss-locks-out.md)). Test
  a refusal together with the way out of it.
- **Check permission where the change is applied.** A check at the API, or just before the proposal, leaves a round trip in which a revoked token still saves ([entry](denied-calls.md)).
- **A denied call must be cheap.** It has passed none of the limits on real calls, so one of them deposed a leader (the same entry).
- **Two histories with the same bytes get the same answer.** That is why [one bug](safe-copy-revives-admin.md) has no fix.
