# After a restore, every sharer from a long list kept a gap

**Found by** an independent test at the limits, by a model: `restore-of-many-sharers-leaves-gaps`.

**Symptom.** 19,600 jobs on shared nodes were restored with every `jobs.db`. All kept a gap of about 30 s, where 4,500 kept none. The bookmark was refused for 15 to 80 s.

**Causes.** A log of two runs' slices showed that the nodes answered, but vouched for none of the lost time.

| Cause | Fix |
|---|---|
| A node vouches only for its newest job. A long list starts its newest jobs first, in parts, and each part numbered its jobs' places anew. So the book took the oldest for the newest, and asked for a name that no grant had. With no shares, that job also paid for the node | Jobs that a list starts are ordered by their tags, which rise across parts |
| The copy of a run that the backup has stood for time that had yet to be counted. It could not be joined with what the nodes knew of that time | It ends at its last count, and still witnesses the rest |
| Dates wait for a pass over the files that finds no news, and each pass was followed by a rest of 20 times its length | There is no such rest while dates wait |

**Afterwards.** With 12,000 jobs on 3,000 nodes, none has a gap, and the bookmark is taken at the second try, after 15 s. The full 9,600 nodes were run only on two cores, which is too few for their agents: the two runs that were logged had all their lost time measured, but 5,200 of all had gaps of about 3 s.

**A wrong guess** was that `attestShare` came before the copies. It came in time.

**Tests.** `TestTheBookRanksTheJobsOfALongListAsTheirNodesDo` and `TestWhatTheCopyOfABackupsRunHadYetToCountIsAskedFor`. Only the script shows the rest between passes.
