# The root's data file

**Problem.** An append is on the watts' path, a snapshot can be 15 MB, and a damaged file must lead to a recovery, not to a crash or
to wrong data.

**Choice.** One bbolt file for log and snapshot, so that one transaction swaps them. A start only reads the old file, checks a CRC on
every record and copies them to a new one.

## Measured

`go test ./internal/root/consensus/store -bench .` on ext4 in a busy virtual machine. One 200-byte append, after three 15 MiB snapshots, three runs each:

| bbolt option | µs |
|---|---|
| defaults | 631 to 674 |
| **`NoFreelistSync`** | 398 to 429 (294 when the machine was quiet) |
| with the hash-map free list | 468 to 493 |
| with `NoGrowSync` | 502 to 676 |
| with `NoSync`, for scale only | 49 to 59 |

The two syncs of each transaction are nearly all of it. A plain append-only file would need one, but also its own handling of torn
writes, truncation and compaction, for about 0.15 ms of a 1 ms commit. It was not built.

| a growing 15 MiB snapshot, 30 times, each after 12 MiB of log | time for each round | pages in use |
|---|---|---|
| as one value | 186 ms | 73 MiB |
| **in 64 KiB chunks** | 139 ms | 44 MiB |

Over 118,000 commits in 45 s, a root's file stopped at 14 MB and its memory at 80 to 100 MB. `TestDamageIsFound` truncates, zeroes,
misplaces and flips 3,000 times; each read gave an error or a state that the file once held.

## Read against bbolt v1.5.0's source

| assumed | found |
|---|---|
| a commit is synced when it returns | Yes: the pages, `fdatasync`, the meta page, `fdatasync`. The directory is never synced, so `Open` does that. |
| damage is reported | Only the meta pages have a checksum, and a bad one silently gives the previous transaction, which is an old disk. The [mark](root-marks.md) exposes it. |
| a damaged file can be opened under `recover` | Not for writing: rebuilding the free list walks the pages on another goroutine. A read-only open skips that. Hence the copy. |
| a failed commit can be tried again | It is rolled back. But if only the last sync failed, the mapping already shows the new meta page, and the retry may reuse pages of the last durable one. A power cut just then damages the file, which the checksums find. |

A branch page that is damaged to point at itself would overflow the stack, which Go cannot recover from. The root then fails to start
until the file is moved away.

## Details beyond the manual

This is the layout of `root.db`. Numbers are 8 bytes, big-endian, and every value ends with a CRC-32C of its key and itself.

| bucket | key | value |
|---|---|---|
| `meta` | `format` | 4 and one more byte, or 3 until an [upgrade](../docs/deploying.md#upgrading) has switched |
| `meta` | `head` | the cluster's lineage (a random number), the term, one byte for lost or whole, this write's stamp and the one before, the snapshot's term, index and size, the last index, one byte each for the root's id and the number of roots, and seven numbers for the latest known start of each root |
| `snapshot` | offset | up to 64 KiB of the encoded state |
| `log` | index | the term, then the entry: nothing, or `01` and a command, or `02` and a lineage, or `03`, the lineage that an accepted loss ends, and a command, or `04` and the roots as JSON |

In format 4, writes are appended after the database, as records of [Pebble's log](https://pkg.go.dev/github.com/cockroachdb/pebble/v2/record). A slot of 128 KiB between the two
has a copy of the last write, so that damage cannot pass for a write that a power cut tore. The mark holds a stamp, its own inode number and time of birth, and a CRC-32C of the stamp.

A snapshot replaces the log once the log has grown by 1 to 1.5 times the last snapshot's size, or at least 4 MiB.
The file stays at about three times that size. Each start and each snapshot writes a new file, so leave room for both files.
While a root encodes a snapshot or a backup, it renews leases, and changes wait: up to 0.25 s at 250,000 nodes.

A root whose `root.db` is deleted under it, or fails a sync, writes a new one before it acknowledges anything more.
