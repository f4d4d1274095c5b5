# A package with only a long window could not be counted

**Found by** an independent test of the real programs, by a model.

**How it showed.** Such a package was called too slow and left out, even when `--part` gave it one figure.

**Cause.** Its limit's settling time was checked although that limit is never written.

**Fix.** A part with one figure is not refused for its settling time.

**Tests.** `TestAPackageTooSlowToCapIsCountedIfGivenOneFigure`.
