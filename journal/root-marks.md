# Telling an intact disk from an old copy

**Problem.** `32c9820` trusted no disk: a restarted root needed a leader that could commit without it, or every other root. With one of
three roots dead, restarting another stopped the machine in 30 seeds of 30, and likewise with two of five. Nothing inside a data
directory can show that it is the newest copy, so the proof has to lie outside.

## Options

Times are for one change on five roots in one process, on ext4 in a shared virtual machine: the median of five alternating runs of
`go test ./internal/root/rootd -bench Commit`. The third row was timed by taking the sync out of the fourth; its boot id was not built.

| option | a process restarts | a power cut | commit |
|---|---|---|---|
| Trust no disk (`32c9820`) | waits | waits | 0.82 ms |
| The data file's inode and time of birth; not built | fooled by a copy made in place | the same | |
| A mark that is synced only at a clean stop, with the kernel's boot id | goes on | waits, since the mark may be behind | 0.84 ms |
| **A mark that is synced after each write** | goes on | goes on | 1.07 ms |
| The same, synced beside the write; not built | waits if killed between the two | the same | |

A power cut after which one root stays dead is the case that matters most, and 0.25 ms is little beside a device's 20 ms. In the last row a
mark that is one ahead of the data looks the same as data that are one behind a promise.

The mark lies in the cluster directory and is named by the root's id. Beside the data directory it would be restored with
`/var/lib/wattlease`, and a root that was started on another directory and then on the first again would have two marks, each content.
It holds its own inode and time of birth, so a copy of it is no mark.

## What was given up

`32c9820` survived a minority of machines being rolled back whole. A mark is rolled back with its machine. So a vouched root first gives
the others 300 ms to admit it, and a second to lead if they do. An old image then does harm only while no leader works and some root is
away. The wait shows in the results: the slowest first commit after a restart, in 300 simulated runs, was 670 ms with a root dead and 320 ms with none.

In return an old copy is now *known* to be old. Old copies of a majority of disks used to pass for good ones, and now make the roots wait.

On real processes, 256 nodes and three roots, with one root dead and the others restarted at 15 s and at 25 s of 50:

| | misplaced | floor drops | changes saved after the first restart |
|---|---|---|---|
| `32c9820` | 26.7% | 256 | 0 of 2 |
| `c97be50` | 0.18% | 0 | 2 of 2 |

## Asking those who remember

With no leader and a root away, an old image still lost a saved change: in the simulator, two nodes got back 1,495 W that a lowering had taken.
The two roots that are left cannot tell this from a power cut. Every byte on their disks is the same in both stories, so the evidence has to be elsewhere.

| option | catches | costs |
|---|---|---|
| Distrust the mark when the kernel's boot id has changed; not built | every image that is booted | After any power cut the roots wait for a dead one again, which is the problem above |
| The hypervisor's generation id; not built | some restores of virtual machines | Nothing for a file system's snapshot or a disk image, and we had no hypervisor to test it on |
| **Peers remember the latest commit** | a root that lagged, but could hear | 24 bytes in each hello |
| **Managers remember it too** | the usual case, in which the lagging root was down and heard nothing | the same in each heartbeat |

The rule is that a log which ends before a known commit is not elected. Raft's winner has every committed entry, so the rule never stops a
majority of intact roots, and it need not know which root was rolled back. What is left is a rollback while every manager and every root that knew is down or cut off.

A leader that was reminded too late at first resigned in the usual way, by handing over. Its heir had not been told yet, and won a term high enough to hide the gap.

## What went wrong

- **A candidate could lead before its own term was saved.** Raft lets the others' votes alone elect it. That was harmless while every start
  learned the term from the others. A root that trusts its disk could win the same term twice, and write two different entries at one
  place. A seed tripped over a leader whose disk was not yet whole, which led to it. A candidate now counts votes only after its write.
- **The first wait was too short.** A root that all the others had admitted dropped its bar 300 ms after its start, before an election
  could finish. `TestOldImageIsAdmittedByTheOthersIfTheyCan` lost a change to that.

## Details beyond the manual

Each write of the data has a random
stamp. The root syncs the data, then syncs that stamp to the mark, and only then votes or acknowledges. At a start it compares the two:

| the disk is | when |
|---|---|
| lost | it is empty or damaged, the mark has another stamp, or it never finished catching up |
| whole | otherwise, also if the mark is missing, damaged or a copy |
