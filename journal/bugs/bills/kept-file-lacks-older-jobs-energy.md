# A job that the backup had lost the energy that every file had

**Found by** an independent test, by a model. It had 1,050 kJ before a restore, and 400 kJ 25 s after it.

**Cause.** The file's copy only vouched for the time. The energy was asked of the agents again, and they had restarted.

**Fix.** From format 5 on, the book keeps the copy beside the run's slices, and the record takes whichever has more time measured. A file keeps its old copy until the book has it.

**Rejected,** by reasoning: putting the copy in the place of the slices. It cannot be divided, so any later date would make the whole run a gap.

**Left open.** For the same reason, the copy is not used if the run turns out to have ended before it was made.

**Test.** `TestARunThatTheBackupHasKeepsWhatAFileHadMeasured`, and on real processes `kept-file-lacks-older-jobs-energy`.
