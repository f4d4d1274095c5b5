# `limit show` hid one excess, and invented others

Found by an independent test of the proofs of limits, by a model.

**How it showed.** An excess of 19% was put down to exact sensors (`broken-limit-called-sensor-error`), and a fallback passed for measured (`fallback-passes-for-measured`). A falling load gave peaks that never were (`falling-meter-counts-as-over`). A change counted seconds twice, and kept the first author (`limit-set-inflates-proof`, `proof-blames-the-first-author`). A start that had passed gave periods from before the limit, which could share a tally (`proof-predates-its-limit`, `added-again-shares-one-proof`).

**Cause.** The peak counts silent nodes and `over` does not, and the text assumed that they agree. A second took the loads of its start, fallbacks included. The recorder knew a period by its name alone.

**Fix.** The text compares the peak with the tolerance. A second takes its lowest loads, and silent ones are unmeasured. Periods are known by name and start, and from format 5 on none starts before its request, which also makes those unique. Counting silent nodes' settings as `over` was rejected, as nobody measured them.

**Test.** `recorder_test.go`, `spells_test.go` and `TestOnlyASmallExcessIsPutDownToTheSensors`.

**Cost.** The proof of a limit that was entered late begins when it was entered; `power` has the time before.

**What the first fix broke.** The lowest loads also went into the energy, so a swinging load gave a mean of 169 kW for 200 (`swinging-load-shrinks-proof`). Using them for `over` alone left a mean of 151.3 kW under a limit of 150. A second now takes their mean, by the times of the readings. An independent test of the fix, by a model, found that.
The same test found that an unmeasured fallback no longer counted towards `over` (`silent-meter-hides-an-excess`). It does again.
