# Adding up each second filled the leader's loop

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 24,000 nodes lay in 6,700 circuits, each scattered over the enclaves. With no fault, lowerings of the cap took 5 to 12.7 s, and the leader was replaced. 0.6.0 took 1.8 to 2.6 s.

**Cause.** Since a second is [judged by its own leases and circuits](../enforced/silent-nodes-meet-a-limit-early.md), the leader kept each part of each second in three maps with long keys. With about 70,000 parts, that was 45% of the roots' CPU in a profile.

**Fix.** The parts are kept in a sorted slice for each enclave. On 8 idle cores, in turns with 0.6.0, the slowest of three lowerings then took 1.4, 0.7 and 1.9 s, against 1.2, 1.6 and 1.3.

**Still open.** Two of those three runs had an election at about the time of the import, and none of 0.6.0's did. No node fell. A profile of an import showed nothing that stands out.

**Test.** `TestASecondTakesLittleMemoryForEachPart`, in which a part took 702 bytes; on real processes `spanning-circuits-shut-out-a-lowering`.
