# `root replace` refused the step that the manual gives

**Found by** an independent test of the operator's tools, by a model (`replace-refuses-what-the-manual-says`).

**Cause.** It wanted a working majority before it looked whether there was any data to lose.

**Fix.** With no data, only a root that still runs is a reason to refuse.

**Test.** `TestRootIsReplacedOnlyBesideAWorkingMajority`. `roots.txtar` now asks for the refusal with the root's real data.
