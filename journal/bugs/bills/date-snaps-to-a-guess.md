# A guessed end outlasted the scheduler's date

**Found by** a model, in 1,000 billing seeds. Seeds 5834 and 5958 had a revived run end up to 38 ms too late. They had passed before the other fixes of restores; which change exposed this was not traced.

**Cause.** A date within 1.5 s of a booked end stands for that end, since a notice is more exact. That also held for an end that was only guessed.

**Fix.** From format 5 on, a guess never makes a date later.

**Test.** `TestADateReplacesAGuessedEndThatIsSlightlyLater`.
