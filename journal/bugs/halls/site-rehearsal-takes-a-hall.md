# A hall followed a rehearsal of its site's restore

**Found by** an independent test of halls, by a model (`site-rehearsal-takes-a-hall`). The rehearsal ran on a retired root that the hall still knew. The hall then ignored the live site for good.

**Cause.** A hall took any later epoch at once, with its list of roots.

**Fix.** It uses [the site's own rule](paused-site-takes-rehearsal.md): the copy must be heard alone for 1.8 s. It takes no list from an epoch that it does not follow.

**Cost.** A site's restore takes 1.8 s longer. A hall that hears only the rehearsal still follows it.

**Test.** `TestAHallFollowsNoRestoreOfASiteThatItStillHears`.
