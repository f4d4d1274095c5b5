# A job that ended in an outage lost its whole bill

**Found by** an independent test, by a model. It had 109 kJ before a restore and none afterwards, though Slurm dated its end.

**Cause.** A date could only cut a run. One that was later than the guessed end changed nothing, and a file's sum is withheld while the end is a guess.

**Fix.** From format 5 on, a date replaces a guessed end in either direction. The file's sum also stands if the date is up to 1.5 s before the copy, since Slurm counts whole seconds.

**Left open.** Without `slurmdbd`, an end that `squeue` has forgotten stays a guess, and the sum stays withheld.

**Test.** `TestALaterDateReplacesAGuessedEnd`, and on real processes `dated-end-in-outage-wipes-bill`.
