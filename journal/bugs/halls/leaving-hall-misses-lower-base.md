# A leaving hall kept its old base as its cap

**Found by** an independent test of halls, by a model (`leaving-hall-misses-lower-base`). The site lowered a base from 170 to 100 kW while the hall was leaving, and then called 290 kW enforced over settings of 360.

**Cause.** The cap was set once, by the request. The hall then took the lower base and said that it had settled, so the site gave the difference away.

**Fix.** After every entry, a leaving hall's cap is brought down to its base (`state/leaving.go`). The hall parts only once it has settled under that base, and no device is overdrawn. `cap set` could undo a leaving in the same way, so a cap above the base is refused until the hall has left.

**Cost.** A device that disobeys holds up a leaving until it is mended, or `--force` is given. The later fall of the cap has no line of its own in the history.

**Test.** `TestALeavingHallsCapFollowsItsBase`, and `followLeaving` in every seed of a site.
