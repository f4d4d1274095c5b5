# A job's peak was 0.6% above anything that it drew

**Found by** an independent check of a record at 9,600 nodes, twice. In the second, eight nodes had a peak of 17,662 W, drew at most 17,558 W, and spent most of the job at their floors.

**Cause,** as far as the numbers show. An agent joins a reading to the stretch before it if that misplaces under 3 ms of the draw. So a fall of 0.6% stays hidden for half a second, and a job's first readings took the mean of the time before it.
A test of the agent alone gives the same error. The devices' record was not kept, so it is not proved for those two jobs.

**Options.** Joining only readings within 0.4% would leave a noisy sensor with seconds of memory in place of minutes.

**Fix.** A stretch ends when the grants name another job. A start that is announced late can still have the error.

**Test.** `TestAJobsPeakIsNotTheMeanOfTheJobBefore`.
