# A BMC node that was added again lent its quarantine's reserve

**Found by** the tests of reserves, when a model ran them on `redfish` for the first time.

**How it showed.** A stuck, idle node was removed and added again. The other nodes were then raised, and all could draw 10 kW under a cap of 8.8 kW.

**Cause.** A removed machine with no timer is on record as refused, so `node add` does not adopt it. Its next announcement made it the node's machine by another way, which dropped its quarantine and its overdraw. Its manager told of the quarantine 0.3 s later, but by then the raises could not be called back.

**Fix.** Both ways take over the quarantine and the overdraw, through one function. The other tests of reserves pass on `redfish` unchanged, so a budget of writes lends no reserve.

**Cost.** None.

**Tests.** `TestAQuarantinesReserveFollowsItsNode` on `redfish`. The seeds' check of reserves now covers those with holds too.
