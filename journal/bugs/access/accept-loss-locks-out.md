# After an accepted loss, no token worked

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `admin.token` was revoked and another admin named in the cluster file, as the manual says. A loss was then accepted on another root, and the survivor, which had never restarted,
refused that admin. The nodes stayed at their floors (`accept-loss-locks-out`). If the survivor had also missed the revocation, the revoked token could confirm the recovery (`accept-loss-revives-admin`).

**Cause.** A root read `admin_token_sha256` only at its start.

**Fix.** It reads the file again when a recovery begins, and when the tokens change. The second lets it note the revocation of an admin who was named after its start.

**Test:** `TestARootThatKeepsRunningTrustsTheAdminThatItsFileNowNames`.

**What failed.** Keeping the file's name in every loaded configuration made it differ from the one that was written, which the lab compares.

**Cost.** One read of a small file on the root's loop in each recovery.
