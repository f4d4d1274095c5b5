# Three ways for a site to wait for good

**Found by** three of about 100,000 seeds with sites. They were filed under `reuse`, whose other misses are slow sharing, so at first nobody read them. None passed a limit.

## A base was never enforced (300900251759)

A hall's base was raised and at once lowered. The entry that took the second base also said that the leases fit the first, which the state rightly ignored.
But the leader gives that word only once for each revision, and the hall was steady, so no later entry came.

**Fix.** The leader counts its word as given only if the state could use it. **Test.** `TestAHallSettlesUnderABaseThatComesRightAfterAnother`.
Its first draft passed on the old code: the raise cut the hall's loan, and that entry came first.

## A site that was built anew never ended its recovery (300900291747)

A recovery waits for 12 s of quiet from the last machine that it found, or from its start if it knows no floor. A hall that joined in those seconds brought floors, but did not count as found. So the wait never began.

**Fix.** A hall's first word counts as a find. **Test.** `TestASiteThatIsBuiltAnewEndsItsRecoveryThoughHallsJoinMeanwhile`.

## `node off` got no answer (300900300745)

A hall was leaving, and the site removed it before the hall had heard so. A slower machine then appeared beside a dead one whose watts were held, and their floors passed the base.
A hall keeps its rosters back while it holds more than its base and the site has not heard of its slowest node. This site would never hear. Managers with no roster send no readings,
and `node off`, which would have freed the held watts, waits for readings.

It was [fixed later](removed-hall-stalls-node-off.md).
