# New disks lost what a running job had drawn

**Found by** an independent test of the clients, by a model.

**How it showed.** A long job's agents were restarted, or it shrank. Later each root got a new disk in turn, by the manual. All that the job had drawn before was then a gap:
12.9 MJ of 16.2 (`faults/bills/refresh-loses-running-bill.sh`).

**Cause.** Roots copied only ended jobs. Agents repeat a running job's open tallies, but its closed ones were in each root's book alone.

**Fix.** `joblog/inherit.go`. A root that has started, has skipped entries or has learned of a job late asks the others for their running jobs. It takes the tallies that it lacks, the changes of size,
the guests and the causes of throttling. It counts as copying until one root has answered, so `root replace` waits for that.

Tallies of over 10 minutes ago may have been summed, and then cannot be told apart. So all of over 5 minutes ago come from one root, the one that has the most.

**An option that lost.** Taking another root's whole book. That is right only at one entry of the log, and a busy log does not stand still for the transfer.

**Tests.** `joblog/inherit_test.go`. `faults/bills/rolling-reboot-bills-twice.sh` had a gap for the same reason, with roots that only restarted.

**Cost.** One more call to each root after a start. An answer has at most 50,000 tallies, and what is past that is not copied.
