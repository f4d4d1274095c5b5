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
