# A shared BMC got a third wrong password

**Found by** a reading of the code, by a model.

**How it showed.** With `auth: basic`, two calls were under way when the password was changed. A minute later the agent tried it again, which locks the strictest BMCs.

**Cause.** The second call's refusal was taken for the end of a session, and not counted.

**Partly fixed.** After 5 s with no success, calls go one at a time until one gets through. So a BMC that refuses while it boots sees only one wrong password at first.

**Undone.** Counting the second refusal too kept the total at two. But an independent test, by a model, then had a shared BMC refuse for 2 s. That used up both tries, so no lowering reached its nodes until an operator touched the password's file. That was worse than the bug.
Sending every call alone would let one slow read hold up the cuts of all of that BMC's nodes.

**Still open.** A changed password can be sent three times (`changed-password-is-sent-three-times`). A BMC that is [slow to refuse](slow-refusals-lock-an-account.md) gets it again and again. Sessions have neither problem.

**Tests.** `TestASharedBMCThatRefusesForAWhileIsTriedAgain`; script `brief-refusal-ends-a-shared-bmcs-logins`.
