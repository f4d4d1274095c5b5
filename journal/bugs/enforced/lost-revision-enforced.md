# A lowering that a recovery had lost was called enforced

**Found by** independent tests of the roots and of the operator's tools, and a trial of others' leads, all by models.

**How it showed.** `/v1/revisions/N` said "enforced" of a lost lowering, in three ways. In each, another entry had come to have its revision.

| case | cause | fix |
|---|---|---|
| `restore --new-tokens` | The command added its token to the backup, at the next revision | The first entry carries the new token |
| `--accept-loss` | The surviving log ended in entries that were never saved, and whose places a later leader had filled | Each entry names the last revision that its leader knew to be saved. The lost range begins there |
| Two restores within seconds | Each skipped ahead from its own backup's last revision | The first revision follows from the epoch alone |

**Tests.** `state/recovery_test.go`, and `faults/access/new-tokens-enforced.sh`, `lost-tail-enforced.sh` and `restore-reuses-revision.sh`.

**Cost.** Each entry is up to 15 bytes longer. Revisions have 15 digits after a recovery. After an accepted loss, a change that was the log's very last entry is
reported as lost although it is kept.
