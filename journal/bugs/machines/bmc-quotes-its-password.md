# A BMC's refusal could put its password into the log

**Found by** a reading of the code, by a model.

**How it showed.** In a unit test, a BMC refused a login with the standard's message for a value of the wrong form, which quotes that value.

**Cause.** The agent logs a BMC's messages as they come.

**Fix.** The password is taken out of the answer to a login.

**Cost.** None.

**Tests.** `TestAPasswordThatABMCQuotesIsNotPassedOn`.
