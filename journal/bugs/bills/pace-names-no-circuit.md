# A parallel job's bill did not name the circuit that set its pace

**Found by** an independent test of circuits, by a model (`lockstep-bill-does-not-name-its-circuit`).

**Cause.** A manager names a circuit by its own enclave's part of it. A node that only keeps its job's pace is in no such part.

**Fix.** A pace tells the leader its part. The other managers name the job, and the leader looks its circuit up.

**Cost.** A byte or two for each pace. The time stays unnamed if the leader changes after the job's end and before its count, or for an enclave's paces after the first 72. If the slowest circuit changes, up to one count goes to the later one.

**Test.** `TestABillNamesTheCircuitThatSetsItsJobsPace`.
