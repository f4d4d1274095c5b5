# Roots built again from the safe copy admitted a revoked admin token

**Found by** a model, by reading the code. It was then shown on real processes.

**How it showed.** `admin.token` was revoked. Every root's machine was lost, and built again from the copy of the cluster directory that was put away after `init`.
The revoked token worked (`faults/access/safe-copy-revives-admin.sh`). After a restore of an earlier backup, its thief could make an admin of his own (`safe-copy-admits-a-thief.sh`).

**Cause.** The roots took the lack of a note of revocation for proof that there had been none. All such notes were lost with the machines.

**Fix.** They now need a note that the token is valid. It holds its own inode and birth time, as a mark does, so no copy counts, however recent. A majority must have it, since fewer may have missed the revocation.
Without that, the caller must also show a key that derives from `roots/tls.pem`. The CLI sends it whenever it can read that file, so the manual's commands are unchanged.
In a cluster that is created again, that key does not help the old token. `token create --recover` makes a new one in its place, by the key alone.

**What the first fix missed.** An independent test, by a model, found three faults. The first leader alone decided whether to drop the token, so one rebuilt machine could cost a valid one (`one-copied-directory-drops-admin`).
The token that `--new-tokens` makes was never in doubt (`new-tokens-revive-admin`). And roots that got a plain `--create` went on vouching after they had heard of the earlier cluster (`plain-create-revives-admin`).
The next test found that rebuilt roots noted the token while they replayed a survivor's log (`replayed-log-revives-admin`), so a root now notes nothing until it has caught up. It also made a first token that expired (`recovered-token-expires-last-admin`), which is now refused.

**Options that lost.**

- Refusing the file's token after `--create --accept-loss`, and no more. That was built, and left nobody who could confirm.
- A new token at every recovery. It would break each program that confirms a restore, even where the roots know that nothing was revoked.
- Managers could remember revoked tokens. That helps only from their first heartbeat, so no promise could rest on it.

**Cost.** A program that has only the token cannot confirm a restore on rebuilt machines. Until `confirm`, each of its calls makes the leader ask the other roots.

**Left.** A backup's tokens come back at `confirm`, which lists them, unless their revocations are repeated. So does the one that `--new-tokens` asks for. A plain `--create` on copies [equals the first day](../recovery/rebuild-with-no-caches-raises-cap.md), and admits the first token until a manager or agents show the earlier cluster.

**Tests.** `apiserver/recovery_test.go`.
