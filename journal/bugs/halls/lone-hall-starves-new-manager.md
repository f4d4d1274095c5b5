# A hall without its site gave a new manager no roster

**Found by** an independent test of halls, by a model (`lone-hall-starves-new-manager`). Nodes that went from `never` to `keep` stayed at their floors until the site was back.

**Cause.** A roster waits until the site knows of a longer hold, and `keep` counted as longer than `never`.

**Fix.** The site holds a loan for good under either, so neither is longer. The same wait remains if a hold or a `settle` really grows while a lone hall has no manager and holds more than its base; see [the third stall](three-stalls.md).

**Test.** `TestALoneHallServesNodesWhoseEndlessHoldHasChanged`.
