# Revoking a lost circuit's keys did nothing until it was added again

**Cause.** After a restore, the roots cannot tell a lost circuit's name from that of a node that has left.

**Fix.** `confirm` is refused until each such name is added again, or listed with `--gone`.

**Test.** `TestKeysAreConfirmedOnlyOnceEachUnknownRevokedNameIsExplained`.
