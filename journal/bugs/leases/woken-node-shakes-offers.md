# A node that woke made offers swing, and its neighbour then held watts for good

**Found by** one of the [dense seeds](../machines/copy-in-a-recovery.md), in which a cap was never called enforced although every node was at its floor. It had two bugs. Neither passed a limit.

## The offers

A `bmc` node with a hold woke from a hang, and wanted watts again. Its old setting stays held until a later write has settled, which takes 2 s. Its manager called those watts stuck only while its ledger did not fit its offer.
So the root raised the offer to cover them, the ledger fitted, they were no longer stuck, and the root cut the offer again: once in every round trip.

**Fix.** Watts that were stuck stay so until they are freed. While the ledger fits, only those accounts are looked at.

| Log entries | Before | After |
|---|---|---|
| That seed, in the 1.35 s after the node woke | 668 | 8 |
| `TestOffersRestWhileANodeThatHasWokenSettles`, in 3 s | 814 | 6 |

Looking at every account at all times would be simpler, but costs a pass over the enclave in each of the manager's steps. It was not built.

## The agent

Each swing was a write to the neighbour's device, which had `when_cut_off: keep`. That filled its agent's list of 256 unsettled writes. A full list merges its last two upwards to make room, but did so for every grant,
also for a renewal that needs no write. The write in force thus took the watts of the one before it, and nothing ever replaced it. The node claimed 98 W above its floor for good.

**Fix.** The list is merged only when a write follows. That alone mends the seed. **Test.** `TestANodeHoldsOnlyItsLastGrantOnceAFloodOfKeptWritesHasSettled`.
