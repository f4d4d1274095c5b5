# The guard refused flags that it was meant to get

**Found by** an independent test of the real programs, by a model.

**How it showed.** `--originals` in `GUARD_OPTIONS` stopped a watching guard. The flags that the check printed stopped any guard, if a meter had been named to leave its limit alone.

**Cause.** Only `enforce` knew `--originals`, and the check printed only the parts.

**Fix.** Both modes have one set of flags, and the check prints a named meter too.

**Tests.** `TestBothModesTakeTheSameOptions`, `TestTheFlagsOfACheckKeepAMeterThatWasNamed`; scripts `originals-flag-stops-a-watching-guard` and `checked-flags-leave-out-the-meter`.
