# A power cut could undo the replacing of a file

**Found by** an independent test of the operator's tools, by a model, for `roots/created` after `--create --exit`.

**Cause.** The new file was synced, and its directory was not. The same held for the note of a revoked admin, a new list of roots, certificates, sessions and a BMC's original limits.

**Fix.** Package `durable` syncs both, and takes the place of two copies that did.

**Test.** `TestNewKeysAndTokensOutlastAPowerCut`, on ext4 in an image.
