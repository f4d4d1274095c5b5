# A list of jobs with shares was refused well under the stated limit

**Found by** an independent test of the system's limits, by a model.

**How it showed.** Slurm ran 8,000 jobs of one core on a cluster that takes 10,100. Each reconciliation got 400, so no job was known or billed.

**Cause.** The API counts a body's objects before it parses them, and allowed three for each job. A share adds a list and an object.

**Fix.** It allows six: the line, two dates, and a list with two shares.

**Tests.** `TestAFullListWithSharesAndDatesIsTaken`; on real processes `list-with-shares-is-refused`.

**Cost.** A scheduler's token can make the parser read twice as many empty objects. Its rate of work still bounds that.
