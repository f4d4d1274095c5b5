# Roots that disagreed about their number

**Found by** an earlier independent check, by a model.

**How it showed.** One root of five was restarted with a cluster file that listed three, and a link failed. Two roots led, the
settings were 346 kW under a cap of 250 kW, a saved lowering was lost, and a root panicked (`faults/roots/root-count-differs.sh`).

**Cause.** Raft's voters were made afresh at every start, from the length of a list in a file. Two of three and three of five need not meet.

**Fix.** Every write saves the root's *seat*: its id and the number of roots. A root does not start if `--id` or the file says otherwise.
An empty disk, or one from an earlier release, has no seat. So every message carries the sender's number too, and a root ignores one
that counts otherwise. Such a disk is written only once it is admitted, so it never saves a wrong number.

The id is saved because it is the other fact about voting that came from outside: with a slip in `--data`, one root's disk passed for
another's. The order of the addresses needs no check, since each message names its sender and its receiver.

**Tests.** `TestDiskKeepsItsSeat`, `TestReplicaThatCountsOtherwiseIsIgnored` and `TestSeedsWithMachinesRolledBackAndFilesThatDiffer`.
`faults/recovery/three-to-five.sh` goes from three roots to five by a restore. Since roots can be [added](../../root-resizing.md), one whose file disagrees starts, and goes by its disk.

**What failed.** At first a disk with no seat still admitted itself after 300 ms, and saved the wrong number. That went with
[the fix for machines that are rolled back](machine-rolled-back.md).

**Cost.** One byte a message. The number of roots changes only by a restore, with the nodes at their floors meanwhile.
