# A range of records was copied from an unchecked file

**Found by** an independent test of damaged records, by a model.

**How it showed.** A flipped bit in a page's count left a returning root without up to 64 jobs, for good (`faults/bills/catch-up-copies-unchecked-file.sh`).

**Cause.** The source checked its file only for a copy from the very start. Only that check shows an entry that has vanished.

**Fix.** It also checks before it sends the last batch of any copy or backup.

**What lost, and wrong guesses.** A check at the start of a range would miss damage during the copy.

**Cost.** One more check of the whole file for each copy or backup of more than one batch.

**Tests.** `TestACopyIsNotWholeIfItsSourceIsDamagedMeanwhile`.
