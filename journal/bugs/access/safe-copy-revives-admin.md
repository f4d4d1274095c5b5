# Roots built again from the safe copy admit a revoked admin token (open)

**Found by** a model, by reading the code. It was then shown on real processes.

**How it shows.** `admin.token` is revoked. Every root's machine is lost, and built again from the copy of the cluster directory that was put away after `init`.
The revoked token works (`faults/access/safe-copy-revives-admin.sh`).

**Cause.** The revocation was in the roots' logs and in notes beside them, and all of those are lost.

**Why no fix is possible.** When the script starts the new roots, no process runs, no data directory is left, and `diff -r` finds the cluster directory the same as on the day of `init`.
A site that never revoked the token has the same bytes, and there the token must work, as it is the only one. With a plain `--create`, even the first day looks the same.

**An attempt.** A build admitted no token from the file after `--create --accept-loss`. The script passed, but that token is the only one that such a cluster has, so nobody could have confirmed it. A new token in its place is the first option below.

**Options that lost.**

- `--accept-loss` and `restore` could refuse the file's token and make a new one, for the operator to fetch from a root's machine. That refuses the token of every site that never
  revoked it, in the middle of a disaster, and a plain `--create` would still admit the old one.
- Only a directory with no note of the creation could refuse the token. That would mend this script, but not a copy made a day later, and `revoke-again-locks-out` needs the token of such a copy to work.
- Managers could remember revoked tokens. They keep nothing on disk, so that helps only while one runs on, and only from its first heartbeat. No promise could rest on it.

**What avoids it.** Name another admin in the copy when the token is revoked, as [security.md](../../../docs/security.md#after-a-recovery) says.
