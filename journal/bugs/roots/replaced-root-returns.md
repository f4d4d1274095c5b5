# A root that had been replaced came back and made a second majority

**Found by** the model that mended `root replace`, on asking what a command cannot see. The manual had only forbidden two machines under one id.

**How it showed.** Root 3 was cut off, and was replaced at a new address as the manual says. The old machine then reached root 2, while root 1 had the
new one. Each pair had a leader and saved changes (`faults/roots/replaced-root-returns.sh`).

**Cause.** A root talked to whichever run of a peer had last said hello, since runs were random numbers with no order. So who voted as root 3 depended on addresses.

**Fix.** Runs are ordered, and a root talks only to the latest that it knows of each peer. Roots pass that knowledge on in hellos, and save it with every
write. A leader admits a run only once a majority of the others know it, so no earlier run can find a majority again. A run that learns of a later one
under its own id begins another, and must be admitted anew.

| not chosen | why |
|---|---|
| Naming the run in the entry that admits it | Snapshots would have to carry that, and a comparison admits runs with no entry |
| Keeping the order only in memory | After all the others restart, the old machine's run is the latest again |
| Making the overtaken process exit | A late hello of a run that is dead can overtake a sound root too |

At first every hello of an earlier run was answered at once. In seeds that replay old messages the answers bred without end, so they are rationed.

**Tests.** `TestReplicaThatWasReplacedMakesNoMajority`, `TestReplacementIsAdmittedOnlyOnceAMajorityKnowsOfIt` and `TestSeedsWithTwoMachinesUnderOneID`, in which 4 seeds of the first 28 failed before.

**Cost.** 56 bytes in the disk's head. An admission takes one more exchange of hellos, and two for an empty disk. Starting a second process under a running root's id
takes that root out until one is stopped. A process that is resumed from a snapshot of its memory is still the same run, and is not found out.
