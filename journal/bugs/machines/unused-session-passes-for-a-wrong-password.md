# A session that ended unused passed for a wrong password

**Found by** seeds 145 and 1872 of the driver's storms.

**Seen.** A BMC gave only 503s and rebooted twice. The agent then never logged in again.

**Cause.** A 401 for credentials that had never got through counted as a refusal of the password, even if the BMC had just issued them.

**Fix.** A login that succeeds clears the refusals, and a 401 for its token is none.

**Tests.** `TestASessionThatEndsUnusedIsNoWrongPassword`.
