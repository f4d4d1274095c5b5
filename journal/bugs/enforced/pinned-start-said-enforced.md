# A start that a pin overruled was previewed and reported as a gain

**Found by** an independent test of the clients, by a model.

**How it showed.** An operator had made a job low. A repeated start with `--priority high` previewed +104%, printed "enforced", and changed nothing (`pinned-start-said-enforced`).

**Cause.** The preview built the job from the request alone, and nothing told the caller of the pin.

**Fix.** Previews of starts and of lists ask the state whether a pin holds (`Job.PinnedFor`), and the answer has a note. Schedulers get none, as they repeat priorities all day.

**Test.** `TestAStartsPreviewLeavesAPinnedPriority` and `TestAStartThatAPinOverrulesSaysSo`, both seen to fail.

**Cost.** None.
