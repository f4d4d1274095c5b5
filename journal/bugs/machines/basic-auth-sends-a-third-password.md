# A shared BMC got a third wrong password

**Found by** a reading of the code, by a model.

**How it showed.** With `auth: basic`, two calls were under way when the password was changed. A minute later the agent tried it again, which locks the strictest BMCs.

**Cause.** The second call's refusal was taken for the end of a session, and not counted.

**Fix.** It counts. After 5 s with no success, calls go one at a time until one gets through, so a BMC that refuses while it boots still gets its second try.

**Cost.** A BMC that wrongly refuses two calls at once, straight after a success, is not asked again until the password's file is touched.

**Tests.** `TestCallsThatAreRefusedTogetherUseUpBothTries`.
