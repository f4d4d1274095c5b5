# Previews and `why` missed a saved reading

**Found by** an independent test of the limits, by a model.

**How it showed.** Just after a load had risen by 70 kW, a preview gave the old ceiling, and `why` said that nothing was throttled.

**Cause.** A capture was reused while it had every operator's change, and a reading is none.

**Fix.** `Stamp.Covers` also compares the last reading, and how many readings are unmet.

**Tests.** `TestACaptureFromBeforeAReadingIsNotReused` and `faults/operators/preview-misses-reading.sh`.

**Cost.** With a meter that reports often, lists of nodes wait for new readings more often, for up to 1.5 s.
