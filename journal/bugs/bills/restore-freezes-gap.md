# A restore made a passing gap final

**Found by** billing seed 900050166 on commit 10d63992.

**How it showed.** Two jobs kept gaps of 29% and 4% for good, although their agents never stopped and both had ended before the backup. The gaps were shown, and nothing was charged wrongly.

**Cause.** The roots heard of the ends after the backup, just as the managers were cut off, and saved records with gaps. A restore came before the corrections. The new epoch measured both runs whole,
but its records did not name the old ones, and of two unrelated records an archive keeps the first.

**Fix.** The leader already reads the records that a recovery has lost from the log. If the book has the same run with the same end and more time measured, an entry adopts the kept record and saves an ordinary correction of it.
A run that reaches into the lost time is left alone, since a suspension that only the lost log knew may be the reason for its gap.

**Not done.** Letting the archive prefer the smaller gap is shorter. But a correction may widen a gap, so three records could beat each other in a ring, and roots would keep different ones.

**Test.** `TestARecordThatARestoreTookFromTheLogIsStillCorrected`, which had a gap of 11%. The checker is unchanged.
