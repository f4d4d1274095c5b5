# Slow disks deposed the leader

**Found by** an independent test of outages, by a model.

**How it showed.** With syncs of 3 s on all five roots, every node fell to its floor (`slow-disks-depose-the-leader`).

**Cause.** A leader with a stalled disk resigned once the others committed anything without it, even if they were only a moment quicker. Renewing leases needs no disk, but an election needs three writes in a row.

**Fix.** The leader times its commits. It goes only if none in the last 10 s took more than about 250 ms beyond the round trip. That needs no new message, so it works beside older roots.

**Cost.** A leader whose own disk stalls just after a slow commit stays for up to 10 s, and not for 1 s. The others commit for it meanwhile.

**Left.** An election or a takeover that has another cause still waits for the slow disks.

**Test.** `TestSlowDisksEverywhereCauseNoElection`, with three to six roots and writes of up to 20 s, which is two syncs of 10 s.
