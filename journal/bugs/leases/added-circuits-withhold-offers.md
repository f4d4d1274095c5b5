# A stream of new circuits held back cuts and renewals

**Found by** an independent test of the real programs, by a model.

**How it showed.** A lowering took 18 s, or every node fell to its floor, while a script added circuits.

**Cause.** An enclave got no offer while any of its circuits was being measured, and those periods overlapped with no bound.

**Fix.** An offer waits for at most 250 ms. Dropping the measuring would make every single addition cut busy nodes, so it stays. The cost: in a stream, a first guess may go out and briefly cut a part.

**Tests.** `TestNewCircuitsDoNotProlongTheWaitOfAnOffer`; scripts `added-circuits-hold-back-lowering` and `added-circuits-drop-all-leases`.
