# A busy part that missed one step was taken for idle

**Found by** a run of `idle-part-passes-a-test`, which failed once on a busy host.

**How it showed.** A node whose parts were all busy passed only partly.

**Cause.** The test ended as soon as some parts had followed both steps. A trace of a later run showed how one is missed: the mock package's counter stalled, so its guard took it to want less, and gave it no step.

**Fix.** A part that has been at its limit gets further tries, [for 20 s](longer-tests-never-end.md).

**Cost.** Such a test can outlast the command's 30 s, and is then decided afterwards.

**Tests.** `TestABusyPartThatMissesAStepGetsAnother`; script `idle-part-passes-a-test`.
