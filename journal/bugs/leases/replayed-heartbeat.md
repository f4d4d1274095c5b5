# One replayed heartbeat could keep an enclave unserved for good

**Found by** a model, which asked whether unsigned addresses break any promise. It gave the simulator a fault for that: while any rule spoiled the network, 3% of all datagrams and a third of
the announcements came again from an address where nobody listens, up to 8 s later, and no replay window refused them. The checker was changed to know machines by their IDs.

**How it showed.** In one seed of 2,000, no node of a restored cluster was ever served, though the network was sound and the manager was listed as up.

**Cause.** The leader took a manager's address from its last heartbeat once, when it gave it an enclave, and from then on from its summaries. A manager that gets no offer sends no summary.

**Fix.** While an enclave has no recent summary, its offers and rosters follow the manager's heartbeats (`enclave.serve`). Every other address is corrected by its owner's next message.

**Test.** `TestOffersFollowTheHeartbeatsOfAManagerThatSendsNoSummary`.

**What else the seeds showed.** With the fix, no setting passed a cap in 4,000 seeds. Four missed `reuse`, about as many as do without the fault. In two, a replay confused the records of machines:
one machine had its floor reserved twice, and one floor stayed reserved under another machine's ID. The first lasts until `node off --spare`, and [security.md](../../../docs/reference/security.md#limits) says so.

**An option that lost.** Signed addresses. A sender behind a NAT, or one that listens on every address, does not know its own.
