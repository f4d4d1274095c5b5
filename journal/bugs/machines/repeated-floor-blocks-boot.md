# Repeats of a floor kept nodes from being booted

**Found by** an independent test of the connectors, by a model (`faults/machines/repeated-floor-blocks-boot.sh`).

**How it showed.** One of 9,600 nodes was dead. After 81 identical `floor set` of all nodes, every change of nodes was refused, `slurm on` included.

**Cause.** Each repeat waits for the dead node, and `node on` shared the bound on such changes.

**Fix.** `node on` has room beyond that bound, as `node off` has. Other changes are still refused until the dead node is said to be off.

**An option that lost.** Counting identical lists once would let 1,000 repeats wait, and one entry would then walk them all when the node came back.

**Test.** `TestChangesThatWaitForADeadNodeKeepNoNodeFromBeingSwitchedOn`.
