# A log that is appended to

**Problem.** A commit took 1.7 to 2.6 ms, by the host, where two syncs and a round trip need about 0.5. Each write was a bbolt transaction with two syncs, and then a third for the mark.

**Decision.** From format 4 on, `root.db` is a bbolt database that is never changed, followed by appended records. A start or a snapshot writes a new file. Until the switch the
file is written in place as before, since f1db4f7 must be able to open it.

| Library | Binary, MB; modules added | Outcome |
|---|---|---|
| etcd's `storage/wal` | 8.9; 14 | Lost, by its size. It too keeps a directory of segments |
| HashiCorp's `raft-wal` | 3.1; 10 | Lost. It keeps a directory of segments, and a bbolt file of its own |
| **Pebble's `record`** | 2.9; 12 | Chosen. It writes to any `io.Writer`, so the log can lie in the same file |

Only the last was built. One file means that a copy, a deletion or a rename means what it did, and that a snapshot replaces the log in one step.
The price is Pebble's package of errors, which brings a client of Sentry that nothing calls. That is much for the 30 lines of framing that the library spares.

**A log alone would have weakened a promise.** It takes a bad record for a torn write, and goes on without it and all later ones. A flipped bit would then undo a saved lowering,
which is `meta-page-rollback` again. So each write is also copied to a slot, in the same sync. `TestDamageIsFound` holds for both layouts: 3,000 damages each give an error, or exactly the last state.

| | f1db4f7 | Appended | Method |
|---|---|---|---|
| `BenchmarkAppend`, ms | 0.50, 0.80 | 0.27, 0.28 | alternately, on a loaded host |
| `BenchmarkCommit`, ms | 1.74, 1.75, 1.86 | 1.33, 1.48, 1.43 | alternately, on 32 idle cores |

**What is left.** The commit misses its 1.2 ms. Two syncs remain, one after the other, and three followers share the benchmark's one disk. With the disks in memory it takes 0.54 ms.
Syncing the mark beside the log was not built: a power cut could leave every mark ahead of its disk, and all disks would count as lost.
