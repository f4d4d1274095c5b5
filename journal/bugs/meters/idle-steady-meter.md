# An idle meter's margin counted as draw

**Who found it.** An independent test of meters, by a model.

**How it showed.** "10% less" gave a limit above the true draw, and `load list` said "no reading yet" for good.

**Cause.** A reading of 0 W stood for none.

**Fix.** A load has a reading if that stands for some time.

**Test.** `TestASteadyMeterMayReadNothing`, and `idle-steady-meter-counts-its-margin-as-draw`.
