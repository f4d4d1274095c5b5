# The watch called kept settings broken

**Found by** an independent test of reuse, by a model.

**How it showed.** Every look at a healthy cluster with `when_cut_off: keep` said that `floor_on_cutoff` broke (`watch-fails-kept-settings`).

**Cause.** The watch knew no holds.

**Fix.** A setting with no deadline passes if the roots say that its node keeps, or a change of its hardware still waits for it, or they have not listed it. A long deadline never passes.

**Test:** `TestOnlyANodeThatKeepsNeedsNoDeadline`.
