# A cut was taken off the wrong figure

Found by an independent test of limits, by a model.

**How it showed.** Deepening 20% of 150 kW to 25% raised the limit to 142.5 kW (`deeper-cut-forgets-its-baseline`). With 16 dead nodes, 10% off the draw was above the true draw (`share-of-draw-counts-dead-nodes`).

**Cause.** `limit set` fell back on the cap. The draw counts silent nodes at their settings, and silent meters at their fallbacks.

**Fix.** A later share reads its baseline from the words that the limit keeps, which hold the exact watts. A new field would have left out the limits that 0.4.0 saved. A share of the draw takes only what is measured, says so, and is refused if that is under half.

**Test.** `TestADeeperCutKeepsItsBaseline`, `TestAShareOfTheDrawLeavesOutSilentNodes`.

**Cost.** If silent nodes do draw, the cut is deeper than was asked.
