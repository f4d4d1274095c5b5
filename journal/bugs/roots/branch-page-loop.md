# A damaged page killed its root at every start

**Found by** a model, in [this journal](../../root-storage.md). It had been answered with a caveat.

**How it showed.** A branch page of `root.db` pointed at itself. The root overflowed its stack at every start, and the file was never set aside (`faults/roots/branch-page-loop.sh`).

**Cause.** Bbolt follows pages without checking them, and Go cannot recover from a full stack or from running out of memory.

**Fix.** `boltfile.Check` walks the file first, without bbolt. Every page must be in range, be of the right kind, hold its own
records and have one owner. Bbolt's `Tx.Check` would not do, as it recurses through the same pages.

**Test.** `TestDamageIsFound` in `boltfile`.

**Cost.** One more pass over the pages' headers at each start, and about 200 lines that know bbolt's layout.
