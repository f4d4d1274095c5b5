# A neighbour on a node that is not registered voided a job's maximum

**Found by** an independent test of the clients, by a model.

**How it showed.** A job's head pod ran beside a system pod on a node that wattlease does not manage. The job's maximum was dropped on all its nodes.

**Cause.** A maximum yields to other namespaces on shared nodes, and the connector looked at all nodes.

**Fix.** It leaves out the nodes that the roots' last answer to a list named as not registered, for each hall.

**Tests.** `TestAMaximumDoesNotYieldOnANodeThatIsNotRegistered`; on real processes `unknown-node-voids-a-maximum`.

**Cost.** On such a node that had no job at the last list, the maximum comes with the next, within 30 s.
