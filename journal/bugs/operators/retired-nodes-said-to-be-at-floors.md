# `status` said that uncapped nodes stay at their floors

**Found by** following the manual's steps for retiring nodes on mock BMCs.

**How it showed.** Two nodes had their own limits back and drew 3.1 kW. One warning rightly counted them at that, and the next said that they "will stay at the floor". It said the same of a BMC that had been silent since before a restore.

**Fix.** The warning says only what is true of every silent node: that it gets no lease.

**Tests.** `TestSilentNodesAreNotSaidToBeAtTheirFloors`. The script `unheard-bmc-counts-at-floor` rejects both wordings.
