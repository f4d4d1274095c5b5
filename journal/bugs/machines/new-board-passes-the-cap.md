# A BMC that refused the password was spoken for from memory

**Found by** an independent test of Redfish, by a model.

**Seen.** After a repair, 10.8 kW was drawn for good under an "enforced" 9 kW.

**Cause.** Any error counted as an answer, which ended the absence of the node. Its agent then told the setting and the reading from before.

**Fix.** Only a read of the limits is an answer. A power-off or an absence ends the run of the agent, and the next begins with such a read.

**Cost.** A node that comes back frees no watt until its `settle` has passed.

**Tests.** `TestANodeIsCountedThroughEachStormAndCappedAfterIt`, and the script `new-board-passes-the-cap`.
