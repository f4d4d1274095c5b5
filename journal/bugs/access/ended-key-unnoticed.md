# Nothing named an ended key that was back in use, and a removed node's key could not be ended

**Found by** an independent test, by a model, and by the project's own journal.

**How it showed.** A node was reinstalled with its first key, which had been rotated. It was "silent", and no warning named the key. Apart from that,
`node revoke-key` refused a node that was removed and off, although its key could still have floors reserved.

**Cause.** The mark on a key was cleared for good once the new one had been heard. A removal left no record that the name had a key.

**Fix.** The leader sets the mark again when it hears an ended key for a node that is silent. A removal keeps a record, so the key can be revoked at any time.

**An option that lost.** A removal could end the key. A removed machine that is powered again would then draw a floor that nobody reserves, and adding it again would need an admin.

**Tests.** `TestASilentNodeWhoseAgentHasGoneBackToAnEndedKeyIsNamed`, `TestARemovedNodesKeyCanBeRevokedBeforeItIsUsed`, and `faults/access/old-key-unnoticed.sh`.
