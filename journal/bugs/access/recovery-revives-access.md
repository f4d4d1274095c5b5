# A recovery brought revoked tokens and keys back

**Found by** the project's own journal, and by an independent test of the operator's tools, by a model.

**How it showed.** A token that was revoked after the backup raised a lowered cap after the restore. A revoked node's key got a lease again.
In a cluster that had been created again, `node revoke-key` said "enforced", and the key kept its lease.

**Cause.** A recovery took the lack of a revocation for proof that there had been none. A key's serial was the revision that ended the one before,
so in a new cluster a revocation could have a lower serial than the key, and any higher serial was believed.

**Fix.** A recovery doubts every token and key (`state/doubts.go`). Tokens get 401 and no node is leased until `token confirm`.

Somebody has to say that, and nothing in the backup can say who. It is the admin whom the roots' cluster file names, since whoever restores the roots
controls that file. A root that sees this token revoked notes it beside its keys, and then refuses a restore until the file names another.

A revocation or rotation now has a higher serial than any that is known. Until the next recovery, it also ends all higher ones.

**Options that lost.** Trusting every admin token of the backup revives the worst leak. Trusting none would need a second way to authenticate.
Letting doubted tokens read would let a leaked one take a backup.

**Tests.** `state/recovery_test.go`, `rootd/recovery_test.go`, `TestARestoreLeasesNothingWithoutEachConfirmation`, and `faults/access/restore-revives-token.sh`,
`restore-revives-key.sh` and `revoke-after-recreate.sh`.

**Cost.** A recovery has one more step. Until then the scheduler, meters and scrapes are refused. If the named token was revoked and no root's cluster
directory survives with the note, only the operator's edit of the cluster file keeps it out.

**What the first fix broke.** The one admin that worked could revoke itself before confirming, as the manual invited, and then no token worked. An independent test, by a model,
found that. It is now refused until another admin works (`TestTheOnlyAdminThatWorksAfterARecoveryCannotRevokeItself`, `faults/access/revoke-again-locks-out.sh`).
