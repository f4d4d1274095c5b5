# A lost revocation could not be repeated

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node was added after the backup, and later revoked and removed. After the restore, `node revoke-key` was refused, and the key worked again (`revocation-cannot-be-repeated`).

**Cause.** The command refuses unknown names, to catch slips. The restore had lost the name along with the revocation.

**Fix.** Until `token confirm`, it takes any name.

**Test:** `TestARevocationCanBeRepeatedForANameThatTheBackupLacks`.

**Cost.** In that time, a mistyped name is not refused.
