# An old root that could not read the log was listed as recovering

**Found by** an independent test of recovery, by a model (`old-root-is-listed-as-recovering`).

**Cause.** The client corrected only an old root that called itself a follower.

**Fix.** It corrects any that answers, if another root shuts it out.

**Test.** `TestARootThatIsShutOutIsListedAsOfAnotherVersionWhateverItSays`.
