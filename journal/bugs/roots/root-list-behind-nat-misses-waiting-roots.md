# Behind NAT, `root list` called a waiting root missing

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** After a power cut, the one root that was back was listed as missing (`faults/roots/root-list-behind-nat-misses-waiting-roots.sh`).

**Cause.** [An unlisted address must show today's list](../../roots-directory.md), and a root that has rebooted may know none until there is a leader.

**Fix.** Its health is taken without a list if it says that the root neither leads nor is ready.

**Test.** `TestARootThatKnowsNoListYetDescribesItselfAtAnOuterAddress`.
