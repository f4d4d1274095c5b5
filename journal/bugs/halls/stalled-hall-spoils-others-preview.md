# A stall in one hall made another's preview deny a gain

**Found by** running the scripts of fixed bugs under stalls. `hall-preview-denies-priority` failed once: a higher priority was said to gain nothing, and gained 40 kW.

**Cause.** The site tells each hall what the others want, from the claims of its last rebalance. After 250 ms of silence a hall's whole loan counts there as out of reach, which is right for sharing and wrong for a forecast.

**A wrong guess.** I first suspected old figures, or none, in the hall that was asked. But they are renewed every 200 ms. Pausing the other hall for 0.6 s brought the wrong answer about.

**Fix.** A silent hall counts by its last wants. Within a few seconds it is heard again, or abandoned, and then counts as what its nodes keep.

**Test.** `TestAHallsForecastOutlastsAStallOfAnotherHall`, and on real processes `stalled-hall-spoils-others-preview`.
