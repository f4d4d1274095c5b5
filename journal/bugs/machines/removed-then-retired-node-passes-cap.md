# A node that was removed and then retired passed the cap

**Found by** an independent test of recent fixes, by a model.

**How it showed.** After `node remove` and `wattlease-guard restore`, 6.4 kW was drawn under 4.4 kW.

**Cause.** A machine that only watches counted at its highest setting only if a node had its name.

**Fix.** One with no node counts so too, unless all of the cluster's nodes are only watched.

**Cost.** Others are also cut for a watching machine that has yet to be added.

**Tests.** `TestAMachineWithNoNodeThatOnlyWatchesCountsAtItsHighestSetting`; script `removed-then-retired-node-passes-cap`.
