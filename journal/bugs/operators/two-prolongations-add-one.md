# Of several prolongations at once, some were lost

Found by an independent test of limits, by a model.

**How it showed.** Eight `limit set --for +1h` all succeeded, and added fewer hours (`two-prolongations-add-one`).

**Cause.** The command read the end, and wrote a later one with no condition.

**Fix.** A change that is worked out from the old end or hours carries the revision that was read, as `cap lower` does.

**Test.** `TestAChangeThatBuildsOnTheOldLimitIsKnown`, and the script.

**Cost.** Such a change is refused if any other change comes between its two calls.
