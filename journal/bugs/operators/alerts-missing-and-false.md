# Alerts were missing, false, or silenced by an election

**Found by** an earlier check by a model, with `promtool`.

**How it showed.** Nobody was paged while a restore held the machine at its floors for `limit confirm`. An election ended a page for a cap that was still
exceeded. A named limit that the machine drew in full raised a ticket for stranded watts.

**Cause.** The rules listed warnings by hand, and a dozen were in no list. They kept the label of the root that led. One compared the draw with the cap, not the ceiling.

**Fix.** One rule takes every warning that no other does. The leader's series lose that label, and pages outlast a scrape that finds no leader.

**Tests.** `TestEveryWarningRaisesOneAlert` and `TestTheManualListsEveryWarning` tie the code, the manual and the rules together. `alerts_test.yml` has the other two cases.

**Cost.** The rules need Prometheus 2.42. Pages end 30 s later, and most alerts no longer have the label `instance`.
