# A doubt outlasted the dip that had caused it

**Found by** seeds 6249 and 6406. A floor was in its device, and not called enforced after 5.6 and 8.2 s, while a meter climbed and a neighbour's floor rose in steps.

**Cause.** When a raise undoes a cut during a dip of the job, the agent confirms no cut until that dip is over. It does so by reporting a draw just above its highest bound. But any dip
prolonged that doubt, or began another, and a cut that a device obeys looks like a dip. A node that was cut twice a second, or whose job kept dipping, so stayed in doubt for good.

**Wrong guesses.** The node reported 3,161 W, above its maximum of 3,100 W, so the manager's `raiseTo` was suspected, as it is skipped while a floor changes. Calling it sooner mended nothing.
The figure is a new floor plus the old headroom. Clamping it was not tried, since the doubt has no end under the maximum either, as the test shows.

**Fix.** A doubt begins only when a level that really was above the bound has come within it, and only a dip that had begun by then prolongs it (`undoneInDip`). Both seeds pass.

**Test.** `TestOnlyTheDipInWhichACutWasUndoneKeepsItInDoubt`.
