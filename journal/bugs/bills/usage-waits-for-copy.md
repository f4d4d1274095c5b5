# `usage` fails while the leader reads a long feed

**Found by** one failed run of `long-gone-root-rebills` on a crowded host, whose first `usage` got no answer, and by measuring the upgrade.

**Cause.** An answer has the best record that a majority has, so the leader first reads another root's feed to its end. It reads 512 kB at a time and then rests as long, to leave the disk and a core to the log.
That script ends 74,000 jobs in 30 s. With 100 ms added to each sync of `jobs.db`, the leader's reading fell behind and `usage` failed for over a minute. With one core shared with three busy loops it took 9 of its 10 s.
After the upgrade every feed is new: 400,000 jobs took 59 s (`usage-waits-for-copy`). No answer was wrong.

**A wrong guess.** `inherit.go` was suspected, as it was new. The failure needs only the backlog, which a log of each batch showed.

**Fixed on the way.** The error named only the last root that had failed, "root 3: nothing listens there", which hid the leader's own reason. The client now keeps that: `TestARootThatIsDownDoesNotHideTheLeadersReason`.

**A fix that failed.** Not writing the batches that bring nothing new. With slow syncs `usage` still failed for 22 s and for over 40 s, and the upgrade took 57 s.

**Rejected.** Keeping the cursors through the upgrade: the new reading is what mends a record that 0.2.0 skipped. Reading with no rest risks the leases for the sake of a report.

**Fixed later** by [one-author](../../one-author.md).

**What is left.** Once, after the upgrade, the leader still reads what 0.2.0 had not copied, at about 65,000 records a second from each root. With 400,000 jobs `usage` waited 8 s at a load of 190 on 32 cores,
and 16 s at about 290, where the first call failed. When 0.2.0 had been given two more minutes to copy, it waited 5.7 s.

**Halved since.** With 380,000 records, at a load of about 110 on 32 cores. Each row adds to the one above it.

| change | converting one file | reading all of another root's |
|---|---|---|
| none | 4.1 to 5.0 s | 3.9 and 5.0 s |
| decode beside the copying, put keys with no search for an old value; rest for half of a batch's write, and not of its fetch too | 3.3 and 3.7 s | 3.8 s |
| three passes on a core each, and transactions of 5,000 entries | 2.0 and 2.0 s | 2.6 s |

The reading did not change between the last two rows, so that difference is the host's. From the roots' start to the answer of `usage`, with little left to copy, it now takes 2.5 and 2.4 s, and took 5.4 and 4.2 s, run in turn.
The CPU time is the same, about 3 s and 2 s, so a host with no core to spare gains little. The script has since been right five times of five, at loads of 180 to 270, so it is no longer listed as open. Most of it is bbolt's search for each key, and CBOR.
Answering from the old file while it is converted was not built: its totals have no checksums until they have been summed anew.

**Again.** With two copies of the script on two crowded cores, `usage` answered after 23 and 25 s, each time with all the jobs. The work is the same, so the script fails wherever the three roots get under about one core between them.

**Profiled again,** with the three roots on one core. They took 10.3 s of CPU, and `usage` answered 11 s after one led. The checks of whole files have about 40% of that, and the copying 19%.
The checks are what keeps a damaged record from spreading, so nothing was changed. On three cores the script is right.
