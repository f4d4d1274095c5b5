# Removed roots took the nodes

**Found by** an independent test of recoveries, by a model.

**How it showed.** An accepted loss on a removed root gave the nodes 190 kW under a cap of 100 kW (`faults/recovery/retired-roots-accept-loss.sh`). So did a rehearsal there, under 120 kW (`faults/recovery/rehearsal-on-retired-root.sh`).

**Cause.** Managers and agents went on asking every root in their cluster file, in case of a restore from that file, and took any later epoch from it.

**Fix.** Once a list has been learned, only its roots are asked. A process that missed the removal asks both clusters at once. Of two lists with no root in common it keeps the earlier epoch, in whichever order they come.

**What lost, and wrong guesses.** Accepting a removed root while today's are silent would hand over the nodes at each cut. Accepting a list that equals the file's would admit a rehearsal on all three old machines.

**Cost.** A restore on removed roots alone needs an edit of the cluster files, or empty caches.

**Tests.** `TestALearnedListLastsUntilTheFilesRootsAreEdited` and `TestARehearsalOnARemovedRootLosesWhicheverListComesFirst`.

**Left.** A process that has never heard of the removal, and cannot reach a live root, has only its file to go by.
