# A job was missing from `usage`, with no note

**Found by** an independent test of the roots, by a model, once, after power cuts and a machine that was rolled back. That run did not repeat, so which cause it met is unknown. Reading found three.

| cause | fix | test |
|---|---|---|
| A root that had never saved its book, as in a cluster's first 30 s, started from a snapshot and did not note the entries that it skipped | An empty book notes every skip but that to a cluster's first entry | `TestARootThatNeverSavedItsBookKnowsThatItSkippedJobs`; on real processes `young-roots-skip-jobs` |
| A `jobs.db` that was rolled back gave out the same places of its feed again, and the other roots read on from their cursors, past them | The file takes a new id at its first write after each opening, and remembers where each former id ended | `TestAFileThatWasRolledBackIsReadAgain` |
| A root that had skipped a job took another's feed for whole while that one held the job back for a second, for its last tallies | The feed's last batch carries such jobs | `TestARootThatSkippedAJobGetsItFromOneThatAwaitsItsTallies` |

A skip is now also noted if the root's clock is behind the last entry that it saw.

**Cost.** A file that was rolled back is copied again in full.
