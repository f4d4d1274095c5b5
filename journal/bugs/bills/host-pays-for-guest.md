# A job paid for another that shared its cut-off node

**Found** by reading the code, by a model.

**How it showed.** While no node could hear of it, a second job ran for 8 s on a job's nodes. The first was billed that energy, with no gap.

**Cause.** The roots learned that a node had changed hands only from the tally that it opened for the second job. A node that never heard of that job opens none.

**Fix.** The log says how many of a job's nodes count for others at each time. A run is never measured for more than the rest of its node time.

**Found later,** by the billing seeds. A root that had skipped the guest's entries left nothing out, and so its record won. What a root leaves out now counts when records are compared.

**Test.** `TestAHostDoesNotPayForAGuestThatItsNodeNeverHeardOf`; `host-pays-for-guest`.

**Left.** If every root skips the guest's entries too, none leaves its time out. Nor does any if the notices are retried, and the host's end is saved before the guest's start:
the log then never has both on one node. Billing seed 471 shows that, for a guest of 80 ms, whose own record is a gap. Slurm's hook retries for 0.5 s at most.
To mend it the records would need every ended run's nodes, of which they keep only 400 bytes.

**Cost.** A tally does not name its node, so the excess comes off at the job's mean draw. It shows as a gap.
