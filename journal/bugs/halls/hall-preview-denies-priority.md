# A hall's previews took its loan as fixed

**Found by** an independent test of halls, by a model (`hall-preview-denies-priority`). A higher priority was said to gain nothing, and gained 40 kW. `ramped-hall-fails-job-check` shows the same in `job check`, for a loan that only a ramp held down.

**Cause.** A hall knew nothing of the other halls.

**Fix.** The site's pongs carry its headroom and the other halls' wants. A preview finds the level that the site would find, and so the loan. It gave 189.9 kW for 190.

**Cost.** A preview names no job of another hall, and knows no coming limit of the site.

**Test.** `TestAHallKnowsWhatTheOthersWouldLeaveIt` and `TestAHallsAnswersFollowWhatTheSiteWouldLend`.
