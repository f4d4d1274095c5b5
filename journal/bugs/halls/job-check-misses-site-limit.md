# A hall's `job check` ignored its site's coming limits

**Cause.** A hall knew only its loan, and what the other halls want now.

**Fix.** The site tells each hall its coming limits. The check tries each start, with the site's room lowered by that much.

**A wrong first try.** It dated the starts by the hall's schedule, which keeps no time while the hall has no limit of its own.

**Tests.** `TestAHallLooksAheadToItsSitesLimits` and `job-check-misses-site-limit`.
