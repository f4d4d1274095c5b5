# A lowering took one part of a job to its floor

On `redfish`, a lowering left half of a synchronous job's nodes at 59% of their range, and cut the other half to their floors. The job lost 43% of its work.

**Cause.** An enclave whose offer had no room for its nodes shared that offer out by itself. If a high job there was still waiting for a raise, its whole share came out of that enclave's other jobs.
The forced cuts then went down to those shares. Behind a meter, offers fall every second or two.

**Fix.** The shares stay at the root's level if cuts to those are enough. Of 192 small machines, 19 broke `reuse` before and 13 after, at the same loss.

**Test.** `TestALoweringCutsAJobsPartsAlike`.

**What is left.** A lowering's first offers are the old ones, scaled down, and may still carry the old level. If cuts to that level are not enough, the enclave shares by itself as before.
With the test's lowering at 21 s, a second after the high job starts, one part falls to 1,511 W and the other to 1,938 W, with the fix or without it. So the test leaves that time out.
