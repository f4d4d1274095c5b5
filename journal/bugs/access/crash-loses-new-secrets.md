# A power cut emptied the files of `init` and `token create --out`

**Found by** an independent test of the operator's tools, by a model (`crash-after-init-loses-the-keys`, `crash-loses-the-only-admin-token`). The roots had saved the revocation of the first token, so the cluster had no admin.

**Cause.** Those files were never synced.

**Fix.** Each command syncs their file system once, which also serves 250,000 nodes' keys.

**Test.** `TestNewKeysAndTokensOutlastAPowerCut`, on ext4 in an image.
