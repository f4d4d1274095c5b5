# A list that came a moment after a restore wiped a job's known time

**Found by** a whole run of the scripts on a busy host, read, by a model.

**How it showed.** `restore-loses-every-list` failed only under load: 0.09 s was measured, of 3. With the list 2 s later it failed every time (`late-list-forgets-the-last-one`).

**Cause.** Once the roots have read their files, runs are known from the backup on. The list then put all time since the backup in doubt, though a file knew of a later list that had the job. A bisection first blamed the copies of new jobs, but it had only followed the host's load.

**Fix.** The doubt begins at the last list that a file knows.

**Test.** `TestAListAfterARestoreDoubtsOnlyTheTimeSinceOneThatAFileKnows`.
