# A hall's leader that was cut from the site led for good

**Found by** an independent test of halls, by a model (`hall-leader-cut-from-site-stays`). The hall stayed at its base, though its followers reached the site.

**Cause.** Only a hall's leader talked to the site, so nobody knew that a follower could do better.

**Fix.** Each of a hall's roots pings each of the site's. A leader that has heard none for 3 s hands over to a follower whose link has worked for 1 s. An earlier handover was not chosen: if it failed too, leases would run out before the hall was down to its base.

**Cost.** Five pings a second on each link. The hall is at its base for a second or two.

**Test.** `TestAHallsLeaderThatIsCutFromTheSiteHandsOver`.
