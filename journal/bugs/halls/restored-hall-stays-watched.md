# A restore made a hall that had left stay watched at its site

**Suspected** from reading the code, by a model, and then shown in the simulator. A hall left with a watched node, was restored, and capped the node. The site never heard that, so its caps stayed only watched.

**Cause.** A recovery dropped the tie of a hall that had left.

**Fix.** The tie stays, without its base. The cluster goes by its own cap, and waits for no site. The site takes the word of such a restore only while it has that hall on record as
gone, with watched nodes. Otherwise it tells the cluster to say no more, since an old leaving would free the loan of a hall that has joined again.

Making the restored hall leave anew was not chosen. It would stay at its floors if the site is gone.

**Tests.** `TestAHallThatHasLeftStillTellsOfItsWatchedNodeAfterARestore` and `TestABackupOfAHallThatHadLeftEndsNoLaterJoining`.
