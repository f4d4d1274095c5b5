# A rack's draw left out silent devices that ignore their grants

**Found by** an independent test of the leases, by a model.

**How it showed.** Eight devices of a 28 kW rack ignored their grants, and their agent died. The rack drew 29.6 kW, and `circuit list` gave a draw of at most
19.2 and a margin of "at least 8.8kW".

**Cause.** Circuits, jobs and `why` counted a silent node at its setting. `status` added its last excess, but only while managers were sending each node's reading.

**Fix.** All of them count such a node at its device's highest setting, by one function, and with the figure that the state sets aside for it.

**Test.** `TestASilentNodeThatIgnoredItsGrantsCountsAtItsHighestSetting`.

**Cost.** With only an enclave's totals, every such node counts as silent if any node there is, so the upper bound may be loose.
