# A job paid for a whole node beside one whose end had no date

**Found by** an independent test of bills, by a model. A job with 1 GPU began beside one with 7, whose end notice was then lost. It paid eight times its share, with no gap.

**Cause.** [A run had no share in undated time](neighbour-pays-for-a-sharers-gap.md), and a neighbour that began within that time was taken for its successor.

**Fix.** The share counts for as long as its job may have run. Each neighbour pays its own, and [has a gap for the rest](../../kept-records.md#a-neighbour-that-may-not-have-run). The same now holds beside a guessed end, where the gap used to vanish once the book forgot that neighbour, and a date left the time after the true end short with no gap.

**Changed checks.** `TestAJobThatVanishedWholeTakesNothingFromTheNextOnItsNode` demanded the whole node, in a history that the connector cannot tell from one in which both pods ran. Its successor demands the share and a gap for the rest.

**Tests.** `TestAJobThatBeganBesideAnUndatedEndPaysOnlyItsShare`, `TestADoubtAboutANeighbourLastsUntilADateHasTheTimeCountedAgain`; on real processes `undated-end-bills-a-newer-sharer`.
