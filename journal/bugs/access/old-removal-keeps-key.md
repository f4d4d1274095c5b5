# The key of a node that 0.2.0 had removed could not be revoked

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After an upgrade, `node revoke-key` said that the name was not registered, and the key could still claim a floor (`faults/access/old-removal-keeps-key.sh`).

**Cause.** The older formats keep no record of a removed node's key, and an unknown name is taken for a slip.

**Fix.** The leader looks for the removal in its history, and says so in the entry (`FindRemovals`).

**Options that lost.** If each root looked for itself, those with different histories would diverge. If any name passed, a slip would leave the real key valid.

**Test.** `TestAKeyCanBeRevokedThoughAnOlderFormatRemovedItsNode`.

**Left.** A removal that the history no longer has whole cannot be told from a slip. That node must be added again first.
