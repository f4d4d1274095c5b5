# A root that was leaving could not restart, though it still voted

**Found by** an independent test of changes of roots, by a model.

**How it showed.** A removal waited for a hung root. The leaving root was restarted, said "there is no root 1", and every node fell (`faults/roots/leaving-voter-cannot-restart.sh`).

**Cause.** `root remove` takes the root out of `cluster.yaml` once the removal is saved, and only that file had a founder's address.

**Fix.** A root keeps its address in its data directory, and uses that if the file has dropped it. It exits with 10 when the others say that it is out.

**What lost, and wrong guesses.** Editing the file only at the end of a removal would not help after `--no-wait`, or with a file that is edited by hand.

**Cost.** One small file. A removed root that still has its data exits only once it has heard the others.

**Tests.** `TestAVoterRestartsThoughTheClusterFileHasDroppedIt`.
