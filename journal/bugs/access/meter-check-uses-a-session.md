# `meter check` used a person's session

**Found by** an independent test of access, by a model (`meter-check-uses-a-session`). With an expired one, it compared nothing and called a bad meter sound.

**Cause.** Only the reader itself was marked as unattended.

**Fix.** So is the check.

**Test.** The script. CI does not run it: while the host stalls, a second with no measured draw lets the check pass a meter that reads too little.
