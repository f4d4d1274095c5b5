# A search could skip a run that was corrected into another day

**Found by** a model that read the code. It was never seen on a cluster.

**Cause.** A page is read a day at a time, and records are saved in between. One whose end moved to a day that had been read was in neither.

**Options.** One transaction for the page is simplest, but the file has one lock. A search by nodes would keep records and `job show` waiting for 0.8 s.

**Fix.** Each day's read checks that the same records have moved as when the page began. If not, the page starts again. That takes a correction across midnight, so it is rare.

**Test.** `TestASearchFindsARecordThatGoesToADayWhichItHasRead`.
