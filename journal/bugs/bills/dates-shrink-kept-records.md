# Dates after a restore shrank right records, or ended a job

**Found by** independent tests of the [earlier fixes](moved-jobs-through-a-restore.md), by models. The first two were caused by those.

| Shown by | Cause | Fix |
|---|---|---|
| `dates-before-a-list-end-a-shrunk-job` | Dates ended a restored job that had given up any node, so it lost the priority and the maximum that an operator had set | The job goes on, and the book has the dated nodes until a list comes |
| `dates-wipe-right-kept-records` | A reopened record with two shares has none. The first date gave it one, and the second then counted as a change | Only a share that was known can change, and a record's own share is compared if it has one |
| `dates-from-a-bookmark-shrink-kept-records`, surest with `AGENTS=killed` | An end that differed by a fraction of a second overruled a right record, and the time before the bookmark stayed in doubt | A record with no gap stands within 1.5 s, and speaks for the time before the dates |
| `dates-before-a-list-unbill-a-rerun`, after the first fix | Dates revived a file's copy of the rerun, and the list then guessed its end again. An empty copy lost its nodes by that | The running job gets a new run at those dates' end |
| `paged-search-repeats-a-restored-run`, again | A run took the place in searches of an empty kept record, which a moved start had left | It keeps its own |

`slurms-dates-shrink-a-kept-record` tries the third on a real Slurm. It passed before the fix too.

**Tests.** `TestARightBillOutlastsARestore`, stories 151, 395, 498, 1234, 1821 and 3575, and those in `state/keptlist_test.go`.

## Tried and undone

Both kept more of a right record, and both gave wrong bills with no gap. The wider mark had hidden other errors.

| Attempt | Effect |
|---|---|
| Mark only as much of a sum as should have been divided | Of 1,200 stories, about 14 fewer lost energy to a gap, and three more were wrong |
| Compare a copy only with the neighbours of its own time | Of 3,600, 38 fewer lost energy, and five more were wrong |

## Left

- `list-wipes-an-ended-sharers-record`. The first list doubts a job's time since the backup's last list, so its ended neighbours are counted again. If the agents have restarted, that time becomes a gap. About 1 story in 30 loses right energy in such ways, which `-stories.strict` shows.
- `two-restores-bill-a-shared-node-twice` is not traced. It needs two restores from one backup and a sharer that shrinks between them, and it did not repeat with few jobs.
- With dates in whole seconds, a job that only an undated list has started, in its last second, gets a second run until the next list. That is all gap, but counts as node time (story 200186).
