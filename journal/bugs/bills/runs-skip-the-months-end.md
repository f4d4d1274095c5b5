# Runs that were dated late, crowded out or in doubt skipped the month's end

**Found by** an independent test of the connectors and of recovery, by a model.

**How it showed.** A job that started while its connector was down, one that its nodes had no room to list, and one that ran through a restore each had all their energy in the later month.

**Cause.** The roots cut runs once, in the month's first entries, and passed over any that they could not cut then.

**Fix.** From format 7 on, the book cuts every ended run that changes and spans the last month's end. The state cuts a running job whenever its start is dated before one, and looks at a job in doubt every 5 s. No sum spans a month's end, so a late cut asks no node again.

**Tests.** `TestARunThatIsDatedLateIsCutToo`, `TestACrowdedOutRunIsCutWhenAListProlongsIt`, `TestALateCutKeepsWhatAgentsHaveForgotten` and the billing seeds; on real processes `late-start-skips-the-months-end`, `crowded-job-skips-the-months-end` and `restore-moves-a-months-bill`.
