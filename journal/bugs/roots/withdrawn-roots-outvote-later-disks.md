# Withdrawn roots outvoted the only later disks

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** Three of five roots came back from images and withdrew. `root list` advised replacing the other two, and `--accept-loss` went on from an image and lost a circuit (`faults/roots/withdrawn-roots-outvote-later-disks.sh`).

**Cause.** A fork withdraws into a lineage of its own. That counted as another cluster, here the larger one, and its roots compared logs only with each other.

**Fix.** Withdrawn roots make no other root foreign. They accept no loss once they have heard a later list of roots in their old lineage. Both sides say which disks to keep.

**Cost.** The operator must empty the withdrawn disks before accepting the loss.

**Test.** `TestAForkOfMostMembersGivesWayToLaterDisks`.
