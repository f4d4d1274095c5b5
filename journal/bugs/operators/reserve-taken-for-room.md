# A stray's reserve, or a recovery's guess, counted as room

**Found by** independent tests of the limits and of the tools, and a design review, by models.

**How it showed.** Nodes whose floors did not fit were booted once for a test, or the roots were restored. `node on` and `node add` were then accepted and "enforced", and
the cap or a rack stayed passed for good.

**Cause.** Requests were tested by how much more they needed than was reserved. But the floor of a machine that is heard, and a guess, are reserved whether or not they
fit.

**Fix.** `unmetNeed` tests a second sum: the floors that will last, which are those asked for and those that strays are known to have. A node that enters is also marked
until the ledger has fitted its floor, so a reserve that other nodes have yet to make room for is not enough.

**Tests.** Those of `state/growth_test.go`; `faults/machines/power-up-after-test-boot.sh`, `add-after-test-boot.sh` and `power-up-after-restore.sh`. Without the second sum, 10 of
352 seeds fail.

**Wrong turns.** Refusing whenever the reserves pass the limit would block every raise after a restore until all silent nodes had answered. The first version took the
registered floor of a node that adopts a stray; a seed showed that the stray's device may not go so low.

**Cost.** Running machines that are off or unknown cannot be switched on or added while their floors pass a limit. Raise the limit first, or power some down.
