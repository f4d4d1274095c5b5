# A copy from a file that was set aside passed for whole

**Found by** an independent test of damaged records, by a model.

**How it showed.** One bit flipped in the source of a copy. `usage` and `backup` then exited 0 with a fraction of 120,001 jobs (`faults/bills/copy-from-set-aside-file-passes-for-whole.sh`).

**Cause.** The copier asked what its source lacked before the copy, and not again. The source replaced its file half-way, and the new, empty one said that there was no more.

**Fix.** Every batch says what its file lacks. A copy fails, and is begun again, if that is more than the source said at first. That covers the copy of format 3 records too.

**What lost, and wrong guesses.** Comparing the file's ID would also end a copy at each restart of its source.

**Cost.** None.

**Tests.** `TestACopyIsNotWholeIfItsSourceIsDamagedMeanwhile`.
