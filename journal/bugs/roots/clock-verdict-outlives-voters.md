# A root panics when a voter leaves while clocks are wrong

**Found by** simulator seed 150020009703.

**How it showed.** Two of five roots' clocks had been outvoted. A third root was removed, and a root died of an index of -1 in `bounds`. Every root that held the verdict would have.

**Cause.** A verdict was checked to be a minority only when it was made. Among four voters, two are none. A verdict that came in a hello was not checked at all.
A root that did not vote also counted its own clock, so two wrong clocks could pass for a majority there.

**Fix.** One function stores a verdict. It keeps only present voters, and drops a verdict that is no minority of them. Each reading of the time goes through it first. Only voters' clocks vote.

**Other counts.** The rest of the package's counts that begin at one for the root itself run only on a leader, which always counts itself, or only time an election. No step can empty the voters.

**Test.** `TestAVerdictOnClocksFollowsTheVoters`, and the seed in `TestSeedsOfTheRootsThatWereMended`.
