# A restart spent the second try of a password

**Found by** an independent test of Redfish, by a model.

**Seen.** Both tries were gone within 5 s, while the BMC booted.

**Cause.** The count of refusals outlived the agent, and the wait did not.

**Fix.** The time of the last refusal is kept too.

**Tests.** `TestARestartSpendsNoTryOfAPassword`, and the script `restart-spends-the-second-login`.
