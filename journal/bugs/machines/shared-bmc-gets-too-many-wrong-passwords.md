# Waiting calls sent a password that had been refused

**Found by** an independent test of Redfish, by a model.

**Seen.** With `auth: basic` and four nodes, a BMC got the wrong password several more times.

**Cause.** Calls took their credentials before they waited for a connection.

**Fix.** They take a connection first. Two calls can still be under way at the first refusal, so a shared BMC may see three wrong passwords in a minute.

**Tests.** `TestWaitingCallsDoNotSendARefusedPassword`, and the script `shared-bmc-gets-too-many-wrong-passwords`.
