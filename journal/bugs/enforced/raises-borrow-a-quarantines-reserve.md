# Raises borrowed a quarantine's reserve

**Found by** an independent check of the promises, by a model. 0.5.0 does the same.

**How it showed.** With 16 idle stuck devices counted at their highest settings, a job of high priority took the settings to 154.7 kW under an enforced cap of 140 kW. That lasted until the other nodes' cuts had landed: 20 ms on `ideal` devices, and up to 1.5 s on `bmc`.

**Cause.** Only the sharing knew of the reserve. The shares left it free, but the ledger saw it as room, and so a raise did not wait for the cuts that paid for it.
Likewise a manager told the root that a lower offer was met while its other nodes still held the reserve's watts, and another enclave got them.

**Fix.** An account can have watts set aside. No other account rises into them, and the root goes on counting an enclave until its other nodes have made room.
The ledger still cuts nobody for them, since a cap may have no room for the reserve, and the device must get its test all the same.

**Not chosen.** Counting the reserve as held would put such a ledger over its limit for good, which bars every raise, the test's too. A check in the sharing would have needed a copy in each of its three ways to raise a node.

**Tests.** `TestNoRaiseBorrowsAQuarantinesReserve`, and the script `raises-borrow-a-quarantines-reserve`.
