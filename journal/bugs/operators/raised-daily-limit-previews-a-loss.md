# Raising a repeating limit was previewed as a loss

**Found by** an independent test of the clients, by a model.

**How it showed.** A raise from 100 to 130 kW was shown as a fall from 160 (`raised-daily-limit-previews-a-loss`). 0.4.0 was right.

**Cause.** An earlier fix made previews look at the end of each period too. The model puts a new limit in force at whatever time it is given.

**Fix.** A time at which neither the old nor the new limit holds counts as no change.

**Test.** `TestRaisingADailyLimitIsPreviewedAsAGain`.

The same ends hid a real loss. Longer hours of a ramped limit were previewed one second into the old rise, where nobody loses (`longer-ramped-hours-preview-says-nobody`). A preview now looks at the end of that rise too, and prefers it.
