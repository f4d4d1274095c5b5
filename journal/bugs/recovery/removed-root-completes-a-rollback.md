# A removed root completed a rollback

**Found by** an independent test of recoveries, by a model.

**How it showed.** Two of five roots came back from old images, beside one that had been removed. They leased 198 kW under a saved cap of 150 kW, and overwrote the other three logs (`faults/recovery/removed-root-completes-a-rollback.sh`).

**Cause.** The three were all the members that their logs knew, so they went on in a later term.

**First fix.** A root takes a peer for foreign if that has gone on without a change of members that its own log shows to be committed. A leader serves no manager that knows a later list than it does. So the cap holds and the lowering survives, once an operator has emptied the old disks (`faults/recovery/rolled-back-founders-overwrite-nothing.sh`).

The old three still led and answered until then.

**Fix.** A leader that is shown a later change of the roots, and can still commit an entry afterwards, is of a fork. It and its followers withdraw into a lineage of their own (`consensus/forks.go`).
They answer nobody and delete nothing, and today's roots go on as if given `--without` them. The entry is needed because a leader that was only paused lacks such a change too.

**What lost.** Emptying the old disks unasked would delete any change that the fork had confirmed. At first each of today's roots had to hear the fork itself, and the script still failed: the fork calls the removed root 3, and never the new one. They now pass the word on.

**Cost.** Going back on purpose to images from before a change of the roots needs `--accept-loss`, unless the managers' caches are emptied first.

**Left.** A fork that no manager with a cache reaches goes on leading. Its disks are byte for byte those of a plain power cut.

**Tests.** `TestFoundersThatGoOnAloneOverwriteNoLaterMembersLog`, `TestTodaysMembersGoOnWithoutAFork` and `TestADeposedLeaderIsNoFork`.
