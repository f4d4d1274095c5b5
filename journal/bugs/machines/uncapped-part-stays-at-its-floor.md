# An uncapped part stayed at its floor

**Found by** an independent test of the real programs, by a model.

**How it showed.** A guard was restarted with `--part package-0=350W`. The package kept the 196 W that the last guard had left.

**Cause.** Only `restore` gave limits back.

**Fix.** Once its floor is in force, an enforcing guard restores every part that has saved limits and that it does not cap. That includes parts which a node's limit now covers.

**Tests.** `TestAPartThatIsNoLongerCappedGetsItsOriginalLimit`; script `uncapped-part-stays-at-its-floor`.
