# A minimum that the site left unmet gave no warning

**Found by** an independent test of halls, by a model (`hall-hides-unmet-minimum`). `why` blamed higher priorities.

**Cause.** Minimums were compared with the hall's own ceiling alone.

**Fix.** They are also compared with [what the site would lend](hall-preview-denies-priority.md) for them, and the warning names the site.

**Test.** `TestMinimumsMayFitAHallAndNotItsSite` and `TestAHallsAnswersFollowWhatTheSiteWouldLend`.
