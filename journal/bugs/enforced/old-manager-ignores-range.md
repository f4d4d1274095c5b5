# A job's range was called enforced under a manager that ignores it

**Found** in an upgrade from the last release, between the roots' turn and the managers'.

**How it showed.** `job set --max 1.3kW` said "enforced after 21ms", and the nodes stayed at 1.56 kW until their manager was upgraded.

**Cause.** The change waited only for the nodes to acknowledge a grant under the new roster. An older manager skips the range in that roster without a word.

**Fix.** The leader refuses an operator's range while any enclave has such a manager. Taking the enclave away, as for a hold, would drop its nodes to their floors. A scheduler's notice is still never refused, and is not called enforced.

**Test.** On real processes, `old-manager-misreported`.
