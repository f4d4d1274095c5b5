# A long namespace had no user

**Found by** an independent test of the clients, by a model.

**How it showed.** From 53 characters on, a namespace's jobs were billed as `(none)`.

**Cause.** The user would not have fitted, and a shortened one could have been another namespace's.

**Fix.** A namespace of 53 characters fits. A longer one is shortened and ends in a dot and a hash, which no namespace has.

**Tests.** `TestEachNamespaceHasAUserOfItsOwn`; on real processes `long-namespace-has-no-user`.

**A second try.** A token's name had at most 63 characters, so a namespace of just 53 could still have no researcher's token. It may now have 64, as a user may (`TestAUserWithTheLongestNameCanHaveAToken`).
