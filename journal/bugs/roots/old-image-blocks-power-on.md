# A root from an old image refused all the others

**Found by** an independent test of changes of the roots, by a model.

**How it showed.** After a power cut three roots ran and none led. One had come from an image of before the other two had moved (`faults/roots/old-image-blocks-power-on.sh`).

**Cause.** It took callers at other addresses than its log's for removed machines, and dropped their messages unread.

**Fix.** A caller is let in if its hello has a later membership of the same cluster, which puts it at that address.

**What lost.** Believing the cluster file was not built: an old file would let a removed machine displace its successor.

**Tests.** `TestOnlyALaterMembershipOfThisClusterShowsAMove`.
