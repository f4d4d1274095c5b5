# A viewer's command ran as admin

**Found by** an independent test of access, by a model (`new-keys-turn-a-session-into-admin`, `unreadable-home-turns-a-session-into-admin`).

**Cause.** A session that was not found meant `admin.token`. Its file is named after the CA, and any error in looking for it was taken for none.

**Fix.** Only a directory that is absent, or has no session of this cluster, means none. A second file notes the cluster directory and the roots of each session, so one with other keys is recognized.

**Cost.** A user whose home cannot be read needs `--token-file`.

**Test.** `TestOnlyAttendedCommandsWithNoTokenOfTheirOwnUseTheSession`.
