# A stream of changes starved `node off`

**Found by** an independent test, by a model.

**How it showed.** With the manager 50 ms away, a loop of `node set` on other nodes of the enclave left `node off` without an answer (`faults/machines/node-changes-starve-node-off.sh`).

**Cause.** `node off` waits for readings that show its nodes silent. The leader threw away readings of any roster but the newest, and the roster changed faster than a round trip.

**Fix.** Who answers does not depend on a node's terms. So the leader also keeps the last complete readings of any roster with today's members, as a roll call, and `node off` reads that.
What depends on terms, such as a device's obedience, still needs the newest roster.

**Option that lost.** Holding other changes back while `node off` listens. A lowering must never wait for that.

**Left.** Nodes that join the enclave faster than a round trip still spoil the roll call, since a page names no nodes.

**Test.** `TestReadingsOfAnOlderRosterShowWhoIsOff`.
