# A lowering beside a stream of new circuits floored every node

**Found by** two whole runs of the scripts on a crowded machine. It came back in every run with the whole cluster on one busy core.

**How it showed.** A cut of 6% took all 1,024 nodes to their floors, until the stream ended.

**Wrong guess.** That leases ran out, since no grant is made while an offer is ahead of the roster. A trace of the manager showed that it could grant throughout, and that its offer was 0 W.

**Causes.**

1. Each new circuit sent a whole roster of 40 datagrams, 2 ms after the last, whether or not the manager had read that. It fell seconds behind, and made no pass.
2. From a roster until the next pass, a manager reported all its watts as stuck. These nodes keep their settings, and when more is stuck than fits a lowered cap, the root rightly offers nothing.

The second needs no stream: any roster that met a lowering at a busy manager could do it.

**Fix.** A roster no longer takes nodes out of the sharing. The root sends no new members until the last have been acknowledged or are overdue. An offer that names a new circuit waits for its roster, for at most 250 ms, and then takes it along.

**Tests.** `TestARosterLeavesNoWattsStuck`, `TestAStreamOfCircuitsIsSentNoFasterThanTheManagerTakesItIn`; script `added-circuits-hold-back-lowering`.
