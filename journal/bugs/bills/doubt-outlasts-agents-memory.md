# A job lost its energy while a restore left it in doubt

**Found by** a model that read the code while it worked on [the two meanings of `job end`](one-call-two-meanings.md), and shown with tests of the book.

**Cause.** Agents may remember only minutes, and the book relied on them in two places. If they had restarted during a restore, a job was not counted until a list or its end notice showed that it ran on, which can take days at a site with no lists.
And a guessed end dropped all later sums, so that a date which came afterwards had to ask for them again.

**Fix.** A job in doubt is counted like any other, and only the charge waits. A guessed end sets the later sums aside, and a date takes them back unless another job has a better claim to those nodes by then.
Sums are also no longer joined across the start of the lost time, so a guess cannot drop what the backup had.

**What the first fix missed.** It took sums back only as the end moved, when a list's doubt still lay on them. An independent test, by a model, found that (`list-drops-what-was-set-aside`, `TestSumsThatWereSetAsideWaitUntilTheirTimeIsDated`). They now go, after any date, to whichever of the job's runs has their time.

**Cost.** A sum that a date falls into, or that has any time of a guest or a silent node, is still asked for again.

**Test.** `TestARunInDoubtIsCountedBeforeItsAgentsForget`, `TestADateBillsWhatAGuessedEndHadLeftOut` and `TestASumThatWasSetAsideYieldsToARunThatIsDatedThere`.
