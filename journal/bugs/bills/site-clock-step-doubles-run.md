# A step of all a site's clocks doubled a run

**Found by** an independent test, by a model. A job of 25 s had 50 after a step of 15 s.

**Cause.** Slurm keeps its dates from before the step, and the roots read them by the new clock.

**Fix.** From format 5 on, a start that matches a run's original date, and not its present one, shows that the dates are by the old clock. Those from before the step are then moved by it.

**Left open.** A run that no notice announced has no original date to match. Only the last step is known.

**Test.** `TestDatesFromBeforeAStepOfAllClocksChangeNoRun`, and on real processes `site-clock-step-doubles-run`.
