# A flipped bit made a running root take all memory

**Found by** an independent test of damaged records, by a model.

**How it showed.** A bit flipped in a page's header between two hourly checks. At the next write the root grew until it was killed (`faults/bills/flipped-bit-eats-running-root.sh`).

**Cause.** Bbolt believes its pages. In the same way, a lowered count hid entries from `usage` and `job show`.

**Fix.** Bbolt never rewrites a page that is in use. So a root keeps a checksum of each such page in memory, takes in the new ones after each write, and verifies all before it lets bbolt use the file (`boltfile.Watch`).
A difference leads to the full check, which decides whether the file is set aside. The head is kept in memory, so the roots' polls read nothing.

**What lost, and wrong guesses.** The full check takes seconds on a full file, which is too long for each use. Checking only the pages on a search's path would need a fork of bbolt. The file's time of change shows a test's write, but no fault of a disk.

**Cost.** Five bytes of memory for each page, and one pass over the file for each read or write. A file of over 8 MiB is then trusted for four times as long as the pass took.

**Tests.** `TestADamagedPageIsNotWrittenOver` and `TestDamageToThePagesOfAnOpenFileChangesNoAnswer`.

**Left.** Damage that comes between a pass and the use that it covers is seen only afterwards.
