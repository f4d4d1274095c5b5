# The draw shown passed what the nodes can take

**Found by** a model that watched `status` while the only manager stopped over devices that ignored a cut. It showed 289 and 319 kW for nodes that can take 198.4 (`draw-past-the-hardware`).

**Cause.** An enclave with no manager counts at its floors and all that it holds. A silent node that has ignored its grants adds its whole range. Until the leases ran out, such a node counted with both.

**Fix.** What is assumed of silent nodes is bounded by what their hardware can take, for enclaves, circuits and jobs alike. Taking each node's lease off instead lost: with no manager, nobody knows which node has it.

One sample also showed 81 kW for a true 160, just after the agents stopped. The totals already had the nodes as silent, while older readings had them as answering, so no range was added.
Readings that have more answering nodes than the totals now count as silent. A second run on real processes missed that moment, so only a unit test shows it.
