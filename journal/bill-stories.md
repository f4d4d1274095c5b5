# How are the bills of jobs that move or run again checked around a restore?

**Problem.** Three wrong bills after one restore passed every billing seed, since each job there has one run on one set of nodes. A seed also costs a second, and only a third of them have a restore.

| Option | Verdict |
|---|---|
| Add moves and reruns to the simulator's days | Not built. Its checks all take one run for a job, and most of its time goes to consensus and leases, whatever the number of nodes |
| **Stories: one real state, collector and `jobs.db`, with modelled agents** | Chosen. One takes 0.07 s, all have a restore, and a failure shrinks to two or three runs |

A story holds each job's bill in each month to the truth: within 1% and 10 ms a node, or a gap. Its records must not overlap. It has no elections, no network and no sensor, and its scheduler dates everything in the end.

## Who is right, a kept record or the book?

| Option | Verdict |
|---|---|
| Cut the book's run where its kept record ends, and give the rest to a new run | Tried first. It failed where the lost log had lengthened a record that the backup also had |
| Count every shared record again | Not built. A right record would be corrected by a joule, and a scheduler may have forgotten a share that changed |
| **Once dates cover the lost time, the book's run overrules, and the record's sum is its fallback** | Chosen. The [bugs](bugs/bills/moved-jobs-through-a-restore.md) are listed apart |

**Cost.** A record of a job with a share is about 9 bytes longer. A start that only a list gave is now moved by a date within 1.5 s too, which leaves one more empty record.

**Left.** Of the first 3,600 stories, 20 fail, most by under 3 kJ. The worst is 1049, by a quarter of a bill, and in 3286 two records overlap. `TestStoriesThatStillFail` has those, and [others lose energy to a gap](bugs/bills/dates-shrink-kept-records.md#left).
Earlier, of 900 stories from 5000, three failed, by 1 to 3 kJ. In 5047 a share changes unnoticed and the agents restart. In 5319 a second restore's date is drawn to an edge that the first had made. In 5875 dates come before any list, for a rerun that has gained a node.

With `-stories.strict`, a story also fails if a bill that was right before a restore loses energy to a gap. Of 600 from 5000, 29 did so at 281d8e9d, by up to 9.5 kJ.

**Wrong guess.** I dropped a run's empty guess after the timeline's other corrections. At a month's end that ended the first piece again (story 2254).
