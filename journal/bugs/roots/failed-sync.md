# A retry after a failed sync could damage `root.db`

**Found by** a model, by reading the code. Nobody has shown it on a real disk.

**How it would show.** A sync of bbolt's meta page fails, the root writes again, and the power fails during that write. The disk's meta page then leads to pages that were overwritten.

**Cause.** After the failure bbolt rebuilds its free list from the meta page in memory, which may never reach the disk. So it reuses the pages of the last transaction that did.

**Fix.** Only a write that the system refused, as on a full disk, is tried again in the same file. After any other failure the records are copied to a new file, as at a start.

**Test.** `TestFileIsNotWrittenAgainAfterAFailureThatWasNoRefusal`. `faults/roots/sync-fails.sh` fails real syncs, but cannot cut the power.

**Cost.** After a failed sync the root needs room for two copies before it goes on.
