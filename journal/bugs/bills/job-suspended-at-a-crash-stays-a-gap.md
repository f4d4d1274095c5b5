# A job that was suspended as the roots crashed stayed a gap

**Found by** an independent check of a record, by a model.

**How it showed.** Lists and accounting dated everything, yet the run had 5 kJ of 25, and a gap of 15 s (`job-suspended-at-a-crash-stays-a-gap`). 0.4.0 does the same.

**Cause.** The suspension's date was taken for the guessed end, which was within 1.5 s. So nothing changed, and the end stayed a guess.

**Fix.** A suspension at a guessed end dates it. It stretches no guess, which could bill an earlier suspension that the period does not show.

**Test.** `TestASuspensionAtAGuessedEndDatesIt`.

**What was left.** The guess still stood in for a date up to 1.5 s after it, so the job lost that time with no gap. It showed when stalls of the roots made the guess 0.3 s early.
From format 6 on the date counts instead.
