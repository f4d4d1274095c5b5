# `device adopt` lost watched nodes' own limits

**Found by** an independent test of Redfish, by a model.

**Seen.** `device restore` later disabled limits that the site had set.

**Cause.** A node with no saved original was taken to have been written to by the old machine.

**Fix.** That is no longer assumed of a node that the files only have watched.

**Tests.** `TestAnAdoptedNodeThatWasWatchedKeepsItsOwnLimits`, and the script `adopt-loses-watched-nodes-own-limits`.
