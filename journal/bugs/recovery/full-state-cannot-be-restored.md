# The backup of the largest state could not be restored

**Found by** an independent test of backups, by a model.

**How it showed.** 56,000 jobs with the longest names gave a snapshot of 287 MiB. Its restore never ended (`faults/recovery/full-state-cannot-be-restored.sh`).

**Cause.** A backup could hold 512 MiB, and is one entry of the log. A root hung up on any message of over 256 MiB. By reading, a lagging root could not have taken such a snapshot either.

**Fix.** A message may have 2 GiB, and a backup 1 GiB. `backup` reads its file back under that limit, so it writes none that is too large. That restore now takes 18 s.

**What lost, and wrong guesses.** Refusing jobs by their bytes would cut the stated limits. Sending a snapshot in parts would change the protocol between roots.

**Cost.** A peer that has the roots' certificate can make a root allocate more.

**Tests.** `TestAMessageAsLargeAsTheLargestBackupIsNotRefused`.
