# `root replace` set aside the last copy of a change

**Found by** independent tests of the roots and of the operator's tools, and by recreating public bug reports, all by models.

**How it showed.** A lowering was on root 3's disk alone. The other two ran, but were `recovering`. `root replace --id 3` renamed the
file and exited 0, and the roots could then only accept a loss (`faults/roots/replace-last-copy.sh`).

**Cause.** Any root that answered counted towards the majority. An answer shows that a process runs, and nothing about its disk.

**Fix.** Only roots that call themselves ready count: they have caught up, know a leader and can write. They are counted by the ids
that they give, and the command refuses if they count another number of roots than this machine's file does.

**Test.** `TestRootIsReplacedOnlyBesideAWorkingMajority`.

**Cost.** The command cannot be used while the roots have no leader. A root with an empty disk is then simply started.
