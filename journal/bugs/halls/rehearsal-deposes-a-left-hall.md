# A rehearsal took the place of a live hall that had left

**Found by** an independent test of the fixes of halls, by a model.

**How it showed.** The site stayed only watched for good, although the true hall had capped its nodes (`rehearsal-deposes-a-left-hall`).

**Cause.** [A fix](restored-hall-stays-watched.md) let such a hall's restore speak, and a site yielded at once to any copy of a hall that had left.

**Fix.** While that hall has watched nodes it still talks, so it must fall silent first.

The same test found two faults in that fix. A hall that had itself been restored has no base, so no report counted as a copy (`rehearsal-deposes-a-restored-left-hall`).
And the hall's own new joining had to wait (`rejoining-hall-is-called-a-stranger`). Now only a joining does not wait. Letting all pass that do not tell of the leaving was wrong for an older backup (`earlier-backup-deposes-a-left-hall`).

**Cost.** After an election in a restored hall that has left, the site takes about 5 s to hear it, and warns meanwhile.

**Tests.** `TestAHallThatLeftWithAWatchedNodeJoinsAgainAtOnce`, `TestACopyDoesNotDeposeAHallThatHasLeftAndStillTalks`.
