# On `redfish`, a large parallel job was held to what its scouts drew

It lost 45% of its work, where 0.6.0 lost 18 to 20%. It was found by an independent test of the rules for BMCs, by a model.

**Cause.** Its scouts waited for the other nodes, so their draw was only a lower bound. It passed for the job's need, the donors got the rest back, and each later guess was short. Room was also shared by whole shares, so scouts got only a piece of their raise.

**Fix.** The scouts' answer is a second step. If their draw rises with it, the job gets its whole guess. A job that starts from a low bound gets no steps, and the cuts for it begin before its first reading. Room is shared by what each node may have for now. The script's job loses 18%.

**Test.** `TestALargeParallelJobIsNotHeldToItsScoutsDraw`, and `redfish-scouts-of-a-parallel-job-wait`.

**What is left.** From an even split such a job still [loses more](../../steps-for-writes.md#on-fresh-seeds) than in 0.6.0.
