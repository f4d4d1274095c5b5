# Floods of notices delay a lowering by up to a second (open)

**Found by** `crowd overload` on an idle machine, run by a model.

**How it shows.** Of its 18 cases, none caused an election or a fall, or took a root past 665 MB. But a lowering, which usually takes 130 ms, took up to 500 ms under small notices, 1,130 under large ones, and 464 under lists. The tool's bound is 200 ms more than usual. The promise of 5 s held.

**Cause, and what was done.** [Bills held the loop](../../bills-on-the-loop.md) for up to 0.8 s at a time, and now do so for a few milliseconds. The script has not been run on an idle machine since.

**Test.** `floods-delay-lowerings`, which is expected to fail.
