# `root replace` let another cluster's jobs into the bill

**Found by** a model that recreated public bug reports.

**How it showed.** A machine from a test cluster took a dead root's place. The other roots copied its test job into their bills, and it
recorded no new job (`faults/bills/replace-keeps-records.sh`).

**Cause.** Only `root.db` was set aside.

**Fix.** `jobs.db` is set aside too, and first, so that a command that is cut short leaves a root that is still `foreign`.

**Test.** `TestOnlyAStoppedRootsOwnDataIsSetAside`.

**Cost.** The replaced root copies all the records from the others.
