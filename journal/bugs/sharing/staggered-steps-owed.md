# Rises of different jobs added up to a broken promise

**Found by** an independent test of the sharing on real processes, by a model.

**How it showed.** Six jobs on `inband` each stepped up once, 4 s apart. 4.6% of the cap was owed for 10 s of 20, against 2.02%.

**Cause.** A node that is held at its level sees a rise only at a probe, and probes were 7.3 s apart. That serves one rise in time, but the promise adds up the debts of all.

**Fix.** A device that has time for them probes three times in a cycle, all like devices together. Idle nodes do not, nor any while watts are scarce.
With steps 2 to 6 s apart, 15 of 15 simulated runs broke `reuse` before, and none after.

**A fix that was dropped.** Probing often after a fall that might have hidden a rise helped one-node jobs, but no job that changes only once.

**Test.** `TestJobsThatRiseOneAfterAnotherAllGetTheirWatts`, and `faults/sharing/staggered-steps-owed.sh`.

**Cost.** A job with no noise is written twice as often: 1.3 changes a second for each node of a drawn `calm` file on `inband`, against 0.7.
