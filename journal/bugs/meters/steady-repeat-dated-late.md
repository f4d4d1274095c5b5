# A steady meter's repeat was dated late

**Who found it.** An independent test of meters, by a model.

**How it showed.** Chillers climbed within their terms, under a meter of 40 s. The feed stayed over the cap.

**Cause.** A second poll of one reading was taken for the next reading, and moved to one sample after the first.

**Fix.** A repeat has the whole sample before its poll, and is never narrowed. A reading that does not advance is dropped. A window is dated by the oldest that any of its readings can be.

**Test.** `TestASteadyMetersRepeatIsAsOldAsItsSample`, and `steady-meters-repeat-is-dated-late`.
