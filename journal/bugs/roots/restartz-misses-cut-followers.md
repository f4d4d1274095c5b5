# `/restartz` passed the only link between two followers

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** With two followers cut from each other, the leader's `/restartz` gave 200 while `can-stop` refused (`faults/roots/restartz-ignores-cut-followers.sh`).

**Cause.** It went only by whom the root itself heard.

**Fix.** It also goes by whom each of the others says that it misses.

**Tests.** `TestTheOnlyLinkBetweenTwoFollowersKnowsIt`.
