# A restore waited for ever, left records behind, or could not be confirmed

**Found by** an independent test of the operator's tools, by a model, and by a reading of the code.

**How it showed.** With one surviving root left running, `restore` on the other two never ended (`faults/recovery/restore-waits-on-survivor.sh`). One that did fail had already put the backup's
records into `jobs.db`. And a restore whose cluster file named an expired admin went through, after which no token could confirm it (`faults/access/expired-admin-cannot-confirm.sh`).

**Cause.** A restore learned of a cluster in place only by being admitted to it, which takes a majority, and imported the records before it had heard any root. `checkAdmin` looked only at the hash.

**Fix.** `followFounding` fails as soon as any root shows a cluster. It imports the records once all roots are known to restore the same backup, and before this one helps to create the cluster.
`checkAdmin` refuses a token that has expired.

**Tests.** `TestARestoreBesideASurvivorFailsAndTakesInNoRecords` and `TestARestoreIsRefusedIfTheNamedAdminHasExpired`.

**Cost.** The import begins only when the last root has started, and a root answers no other meanwhile.
