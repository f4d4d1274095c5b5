# A second restore gave a job node time that it never had

**Found by** a model, in a record of 25 random jobs through two restores. A job that ran for 26.4 s had 31.7 s.

**Cause.** After a restore, grants name the backup's jobs until a list comes. Agents offered those grants as proof that the job had run, and the second restore had lost the list.

**Fix.** Only grants of the epoch that knew the job to run move its guessed end. Later grants still show that the node has kept it, so a job that a list confirms gets all its energy.
A file's copy from a later epoch now vouches instead.

**Cost.** A job that did run on between two restores has a gap there, if no file is kept and nothing dates its end.

**Test.** `TestARestoredClustersGrantsVouchOnlyForAJobThatTheNodeHadKept`, whose case of two restores had demanded the wrong time; on real processes `second-restore-adds-node-time`.
