# A kept session outlived a change of account

**Found by** an independent test of Redfish, by a model.

**Seen.** Every write got 403 in the reader's session, and no restart helped.

**Cause.** The account was compared only once there was no token.

**Fix.** A kept session of another account, or of an older password file, is ended at the start.

**Tests.** `TestANewAccountGetsANewSession`, and the script `old-session-outlives-its-account`.
