# A node with a hold never gets a lease after a reboot during a move

**Found by** simulator seed 450020009899.

**How it showed.** A node with `reclaim_after: never` was being moved when its machine was replaced. In a recovery, the old machine's word of a new port came after the new machine's first announcement from that port.
So the new one was on record as a second machine at the node's own address, and stayed at its floor for good.

**Cause.** Two waits for each other. A lease was not handed to a second machine while the node was leaving its enclave. And the leave waited out the hold, which only the news of a successor ends.

**Fix.** A hand-over waits only for a leave that ends by itself.

**Test.** `TestARebootDuringAMoveEndsAHold`, and the seed. [A recovery now checks addresses too](copy-in-a-recovery.md), so the test reaches that record by a slow commit.
