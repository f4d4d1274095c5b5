# `device restore` was refused if the agent had listened on a second address

**Found by** a reading of the code, by a model.

**Seen.** The roots took it for another machine, and it lifted nothing.

**Cause.** It spoke from the machine's default address.

**Fix.** The node's record has its last agent's address, and the command uses that.

**Tests.** `TestANodesRecordHasTheHostOfItsLastAgent`, and the script `restore-from-a-second-address-is-refused`.
