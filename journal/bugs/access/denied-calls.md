# Narrow and revoked tokens did more than their roles allow

Found by independent tests of the clients and of the roots, and by recorded histories under load, all by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A viewer's `node remove 'NAME[1-999999]'` got 403, and the leader was replaced | A denied call is recorded through the same `submit` as a real one, which works out a caution on the loop. A denied call has passed no limit on its hostlist | `Caution` does not look into a denied request. Its cost, its time and its plan already did not | `TestADeniedRequestIsNotLookedInto`, `faults/access/viewer-deposes-leader.sh` |
| A meter's dry run with `if_revision` was told the last change, with its actor and reason | The refusal quoted the history for anybody | It quotes it only to roles that may read it | `TestARefusalQuotesTheHistoryOnlyToThoseWhoMayReadIt`, `faults/operators/meter-reads-history.sh` |
| `node off` was saved a second after its token's revocation | The token was checked before the request entered the log. `node off` waits for probes after that, and any request can follow a revocation that is proposed and not yet applied | The entry carries a fingerprint of the token, and `Apply` denies it unless that account still exists | `TestAChangeThatFollowsItsTokensRevocationInTheLogIsDenied`, `faults/access/revoked-still-saves.sh` |
| A revoked token's request was twice in the history | Two tries were on their way to the log, and denials are not among the remembered results, since a new token may repeat the request | A denial looks for its id among the denials | The same test, which had expected two |

Checking again just before the proposal was the first idea. It closes the script's second, but not the round trip between a proposal and its commit, which is where recorded histories had seen the fault.

**Cost:** 15 bytes in each request's entry. Old entries have no fingerprint, and replay as they did.
