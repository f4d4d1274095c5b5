# `why` answered for a running job that was named after an ended one's id

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `why 4711`, of a job that had been throttled, said "not limited by power" of job 4712, whose name was 4711.

**Cause.** The records of ended jobs were tried only when nothing else fitted.

**Fix.** They are tried before an answer that was found by a job's name.

**Test.** `operate/namesake.txtar`.

**Cost.** A question by a job's name also looks in the records.
