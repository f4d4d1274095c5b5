# A second restore asked for a run by its old tag

**Found by** an independent check of the promises, by a model (`books-restore`, seed 64203). A job fell from 2.9 MJ to 2.4, with a gap. The cause was read from that record and the code.

**Cause.** Only a file had the run at the first restore, and dates then let it go on under a new tag. The book kept the old one, so no node vouched for the time that the second restore lost.

**Fix.** At a recovery, each running run that is not in doubt takes its job's tag. Doing so earlier would lose the witnesses of the first outage. A run that goes on after the first list is also no longer in doubt.

**Left open,** by the code: such a run already has a record in the backup, so its next one replaces the kept record, even if agents have restarted and it has more of a gap.

**Test.** `TestARunThatWentOnUnderANewTagIsAskedForByThatAfterTheNextRestore`.
