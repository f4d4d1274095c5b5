# One account paid for another's nodes

**Found by** an independent test of the clients, recreated public bug reports, a trial of other tests' leads and an earlier check, all by models. A later test by a model found that a rename took a shared node.

**How it showed.** Two jobs with the same 32-bit tag shared one bill. After Slurm reused an id, the new job got the old one's energy and pinned priority. A repeated start split a run. A job that was renamed 63 times
was billed no more, and one rename made it the newest job on a shared node. Two agents that chose the same id for a tally left a node unbilled.

**Cause.** A run was inferred twice, in different ways: its tag was the revision of its last change plus a checksum of its id, and its record went by its id and date.

**Fix.** The state gives each run a tag from a counter, which skips those in use and begins elsewhere in each epoch. Starts and lists share one test, `jobOf`. Another owner's job inherits nothing; the same owner's
keeps its tag, its date and its place on its nodes. A tally also carries 32 more bits of its agent's run.

**Tests.** The first three of `state/runs_test.go`, and `TestTwoAgentsWithOneTallyIDBothCountOnce`; on real processes `tags-collide`, `id-reused`, `start-repeated`, `renamed-job-unbilled`,
`rename-takes-shared-node` and `tally-ids-collide`.

**Wrong guess.** At first any start that kept one node went on with the run. `TestReadsShowEveryJobNotice` showed that this changes who pays for a shared node when an id starts again elsewhere, so a start must repeat all its nodes.

**Cost.** Snapshots have a few more fields. Entries of older formats keep their old tags.
