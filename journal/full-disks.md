# What should a root do when its disk is full?

**Problem.** Leases need no disk while one leader and its managers stay. But a takeover, an election and a lowering each write the log.
Roots tend to fill together, since they write the same data and share a configuration. With three full disks, 0.5.0 saved 2 of 60 lists of jobs,
let all 64 nodes fall at a takeover, refused a lowering, and could not restart (`full-disks-cost-all-leases`).

| Option | Verdict |
|---|---|
| Take over and elect without the log | Rejected on paper. Fences and terms are safe only because they are saved, and a lowering would still be refused |
| A ballast file that the root deletes when the disk is full | Rejected on paper. Whatever filled the disk takes the freed blocks too, and it helps only once |
| Delete old records of jobs | Rejected on paper. They cannot be replaced, and the blocks go the same way |
| Allocate the data file's blocks in advance | It lasts only until the next snapshot or restart, since each writes a new file |
| **That, and a second file with as many blocks, the two exchanging names** | Chosen. No block is ever freed, so it lasts for good |

With the last, the same script saves all 60 lists, loses no lease through two takeovers and an election, restarts a root, and enforces a lowering in 0.3 s.
A process takes every free block throughout. The records of jobs have no reserve, so they fail first, and say so.

## Details that mattered

- bbolt cannot begin a database over a file's old contents. So it lays its pages out in memory, and they are copied. The rest of the file becomes zeros, or an old tail would be read as new writes.
- The directory is synced before the reserve is overwritten. Otherwise a power cut could undo the last exchange, and leave a half-written file as the data.
- The reserve is used only when a new file finds no room, and never if it has a second name. A backup made of hard links would be overwritten otherwise.
- The first draft gave the reserve its room before the data file had its own. A disk of 20 MiB, which used to work, would have stalled. Now such a disk has no reserve.

## A flood outgrew the room

The script later failed in most runs. Lists had become quicker than the measuring of ended jobs, so the state held 23,000 runs and took up to 18 MB.

| Change | Largest data file | Right |
|---|---|---|
| None | all 16 MiB | 0 of 2 |
| A low disk takes its snapshots sooner | all 16 MiB, since the snapshot alone was 13 MB | 5 of 8 |
| **That, and notices that start jobs wait while a disk is low and over 10,000 ended runs are held** | 9.7 MB | no disk stalled in 8 |

A larger reserve was rejected on paper: a flood can hold 60,000 runs, and every test's root would take that room too.

That change asked the book whether it was flooded, on the leader's loop, for each notice while a disk was low. With a timer around the wait, three runs of the script at a load of about 160 showed waits of 35 to 111 ms there.
Followers campaign after 160 ms, and no lease is renewed meanwhile. The book's desk now leaves the answer in a flag (`TestALowDiskHasNoNoticeWaitForTheBook`).

## Costs

Each root takes 32 MiB of disk, and eight times its snapshot's size. A new file is in memory once more while it is written.
File systems that copy on write cannot promise blocks for an overwrite, so they gain only the warning. The tests fill a tmpfs; no full ext4 or XFS was tried.
A state that grows to several times its size while the disk stays full outgrows the room, and that root then stalls as before.

The warning comes under 2 GiB and under a quarter of the disk. A share alone would warn for good on a large shared disk, and a size alone on a small one.
