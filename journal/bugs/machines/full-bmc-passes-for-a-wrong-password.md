# A BMC with no session to spare passed for a wrong password

**Found by** an independent test of Redfish, by a model.

**Seen.** After two logins the agent gave up for good.

**Cause.** Any 400 without the word "session" was a refusal.

**Fix.** The registry's messages about limits and unavailability are no refusals, under any status.

**Tests.** `TestANodeIsCountedThroughEachStormAndCappedAfterIt`, and the script `full-bmc-passes-for-a-wrong-password`.
