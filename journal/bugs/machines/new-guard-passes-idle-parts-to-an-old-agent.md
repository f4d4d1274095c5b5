# A new guard passed idle parts to an old agent

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Under a new guard and an agent of 0.6.0, a node with an idle GPU passed its test in full.

**Cause.** The guard no longer sent the flag by which that agent knows of an idle part.

**Fix.** It sends the flag again.

**Cost.** None.

**Tests.** `TestAReadingSaysWhichPartsFollowTheSetting`; script `new-guard-passes-idle-parts-to-an-old-agent`.
