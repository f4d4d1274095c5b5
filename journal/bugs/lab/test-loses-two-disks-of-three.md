# A test of the lab could lose two disks of three

**Found by** CI, on a host that took 10 s to start a cluster of 128 nodes.

**How it showed.** `TestEveryEventIsPlayedAndRecorded` ended with no leader, and its last request had no outcome.

**Cause.** It gives a follower an old disk at 1.3 s, and wipes root 1 at 5 s. If the follower is another root and has not caught up by then, two disks of three are lost, and the roots rightly wait for an operator. So the test compared a process's start with 3.7 s. The roots' logs were not kept, so this rests on a trial. Of 42 runs that kept the follower down for 1 to 4 s, the three that failed were those in which it was not root 1, and came back 0.45 s or less before the wipe.

**Fix.** The test has five roots, with the same events. On a punctual host it also asks that the root with the old disk has the last change, unless that is the one which is wiped. Three roots had shown as much by electing a leader.

**Test.** That test.
