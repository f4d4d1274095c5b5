# A node with a hold that reboots at another address stayed at its floor

**Found by** an independent test of the real programs, by a model.

**How it showed.** Eight nodes reboot at a new address, and stay at their floors under a cap with room to spare.

**Cause.** The lease passes on only once the old machine's hold has ended. Nothing tells a reboot from a hung machine beside a second one.

**Attempts.** The leader reserved what the old machine held as that machine's floor, and ended the hold. Done at once, that counted the watts twice for a moment: the ledger held 9,799 W under an enforced 8,800 W. With a wait for room, the script passed. But a machine that only hangs then keeps the grant of an enclave that it has left, which breaks `one_enclave`. Later moves and revocations would not wait for it either. The change was undone.

Having the new agent name its machine's earlier ID from its disk was rejected on reading. A copy of a hung machine's disk would name it too, and a diskless node could not.

**Fix.** The old machine is *covered*: its highest setting is reserved as a raised floor is, in turn and once there is room. Only then does its hold end, and it stays a stray with that reserve.
Reserving the whole range answers both objections. Whatever grant a hung machine keeps, no enclave need hold a watt for it, so no move or revocation has anything to wait for.
The simulator's `one_enclave` now counts a held machine's grant only above a reserve of its whole range, as it did for copies.

No limit can be set under reserved floors. So machines are covered only while half of the room above the nodes' own floors stays free, and never with watts that are stuck.
`node off --spare` frees the reserve only while the new machine answers. Otherwise the new one may be what was powered down.

**Cost.** A covered machine takes 3.1 kW in place of its last setting, until an operator says that it is gone.

**With no room.** `node off --spare` ends the hold while the new machine runs, and `status` says so. That is the operator's word that the first machine is down. If the new one is the machine that was powered down, a hung original keeps its hold (`TestSayingThatASpareIsOffLeavesAHungOriginalItsHold`).
By reading, the hold does end if the word is given before that shutdown is over.

**Tests.** `renumbered-held-node-stays-at-floor`, `TestAHeldNodeThatRebootsAtAnotherAddressGetsWattsIfBothMachinesFit` and `TestAHungMachineStaysReservedOnceASecondHasItsLease`.
