# Three tests of real processes failed under stalls

**Found by** an earlier check, by a model.

**How it showed.** `TestNoCapPassesTheFeed` got exit 4 for a denial. `TestALoweringThatWasReplacedIsNotCalledEnforced` once printed "enforced".
`TestHeldDevicesAreRememberedThroughSilenceAndAnElection` hung once.

**Cause.** A command whose root stalls cannot know its outcome, so 4 is right. The second test raced its raise against leases that run out in seconds. The third paused
the agents once a warning named them, which can be before the roots have saved all their overdraws; its next wait then cannot end. That cause was read from the code,
since the hang did not repeat.

**Fix.** The first asks again until the outcome is known, and that must be a denial. The other two hold the devices and wait until a cap names exactly those nodes, so
neither depends on time.

**Tests.** The same three.

**Cost.** None.
