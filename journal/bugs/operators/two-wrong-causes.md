# `job check` blamed the cap for a quarantine, and `cap set` called healthy nodes silent

**Found by** an independent test on real processes, by a model, and by 2 of 40 runs of a script on a stalling machine.

**How it showed.** `job check` on quarantined nodes said that the cap would bind. It also set `power_short`, which closes a Slurm partition, so no job would have come to test them.
Just after an election, `cap set` said that it was enforced on the word of "64 nodes that do not answer". All 64 answered.

**Cause.** The preview's model keeps a quarantined node at its floor, and then named whichever limit was full. A summary counts no node of an enclave as answering until its manager has reported to this leader, and the answer took any summary of the last moments. That second cause was found by reading.

**Fix.** `job check` names those devices, and leaves them out of `power_short`, as it does silent nodes. An enforced cap takes a fresh summary if the last lacks an enclave, and counts what is still missing as `unheard`.

**Tests.** `TestAJobCheckBlamesAQuarantineAndNoLimit`, `TestNodesAreNotCalledSilentBeforeTheirManagerIsHeard`.
