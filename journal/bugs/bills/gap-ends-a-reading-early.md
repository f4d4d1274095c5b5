# The gap after a guessed end stopped one reading early

**Found by** the billing seed 974005971. The gap lacked 46 ms of a job of 4.4 s.

**Cause.** That gap ends when the nodes were told that the job had left. An agent dated this by its last reading before the grant.

**Fix.** It uses the grant's own time.

**Test.** `TestBillingSeedsThatOnceFailed`.
