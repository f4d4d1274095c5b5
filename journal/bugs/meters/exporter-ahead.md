# An exporter whose clock was ahead was never read

**Who found it.** An independent test of the fixes for meters, by a model.

**How it showed.** Its samples were refused as those of a server whose clock was set back.

**Cause.** The fix for such a server refused any sample from its future.

**Fix.** Such a sample is dated by the poll that first has it. It is news only if the newest sample has moved, which it does not after a step back.

**Test.** `TestTheNewestSampleCountsThoughItIsDatedAhead`, and `exporter-a-second-ahead-is-never-read`.
