# A reboot into watching left the cap enforced for seconds

Found by an independent test of real nodes, by a model.

**How it showed.** A node came back from a reboot with a guard that only watches. The cap was called enforced for about 4 s more.

**Cause.** The machine counted as uncapped only once the lease had passed to it.

**Fix.** It counts so from its second announcement, about half a second after the first.

**Test.** `TestANodeThatRebootsIntoWatchingCountsAsUncappedBeforeItsLeasePassesOn`.

**Cost.** None.
