# During an upgrade, the old leader refused every list that had shares

**Found by** a model that used the product as its users would.

**Cause.** The timer runs the new connector as soon as the package is installed, and 0.5.0 refuses a field that it does not know. So no missed start or end was mended until the leader was upgraded.

**Fix.** After that refusal, the connector sends the list or the dates again without shares.

**Test.** `TestRootsOfTheLastReleaseGetListsAndDatesWithoutShares`; on real processes `new-connector-shares-with-old-roots`.
