# A recovered token could leave the cluster with no admin

**Found by** an independent test of recent fixes, by a model. The fix that added `token create --recover` had caused it.

**Cause.** In a cluster that was created again, that token replaces the only admin's. It could have any role, or expire.

**Fix.** There it is refused unless it is an admin's that never expires.

**Test.** `TestOnlyALastingAdminReplacesTheFirstTokenOfARecreatedCluster`; on real processes `recovered-token-expires-last-admin`.
