# A root that could only send counted as working

**Found by** an independent test of one-way cuts, by a model.

**How it showed.** A firewall dropped what came to one root. `can-stop` allowed a second to be stopped, and every node fell. `root add` was saved too (`faults/roots/root-add-counts-deaf-root.sh`), and `--without` did nothing (`faults/roots/deaf-root-cannot-be-left-out.sh`).
The first had no warning in `status` (`faults/roots/can-stop-counts-deaf-root.sh`).

**Cause.** A root was judged by its hellos alone, and went on calling itself trusted.

**Fix.** A hello names the members that its sender has not heard for a second. A root that is named treats the sender as missing, everywhere that it treats silence so (`peer.outOfTouch`).
For an older program, the leader goes by 2 s without an answer.

**What lost, and wrong guesses.** The leader's count of answers alone does nothing while there is no leader, which is when `--without` is needed.
The first version padded an older hello from the wrong end, and so read a set of unheard roots into it.

**Cost.** One byte in a hello. After a cut heals, a root is shown as missing for up to 0.1 s longer.

**Tests.** `TestAReplicaThatCanOnlySendDoesNotCountAsWorking`, `TestAnOperatorCanGiveUpAReplicaThatCanOnlySend` and `TestAHelloThatEndsBeforeUnheardKeepsItsMembership`.
