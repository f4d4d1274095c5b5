# Previews and checks did not match what then happened

Found by an independent test of previews, by a model.

**How it showed.** `job check` refused nodes that were off, and the manual's script asked about drained ones (`job-check-refuses-off-nodes`, `drained-node-closes-partition`). Previews saw no effect in postponing a limit or raising a maximum, counted idle nodes at 1.2 kW for 400 W, and counted a healthy meter's fallback (`postponing-preview-says-nobody`, `raised-maximum-preview-says-nobody`, `preview-invents-idle-draw`, `later-preview-counts-fallback`). Advice gave up a high job first (`advice-switches-off-high-job`).

**Cause.** The model took wants as they are reported, which is clipped to the node's range. It looked only at a limit's new period, and summed the loads again in a later window. Nodes that are off had no range.

**Fix.** A want at either end of the range is not believed. Both periods are searched, and loads stay as they are. Unannounced work counts as normal. The manual's script leaves out drained nodes, and its fault script now reads it from the manual. `job check` was left as it is for silent nodes, since a job there would indeed get only floors.

**Test.** `answers_test.go` and `TestALimitIsPreviewedAmongTheLimitsOfItsTime` in `overview`, and `TestPowerSavingTakesACircuitsName`.

**Cost.** A node at its maximum is taken to want all of a new one, which may be too much.

**What the first fix broke.** A limit that became later and deeper was previewed by its brief gain (`later-deeper-limit-previews-a-gain`). A loss now comes first. An independent test of the fix, by a model, found that.
