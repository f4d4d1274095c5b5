# The search for a job's peak ended too soon

**Found by** an independent check of the promises, by a model. In `books`, seed 31004, a job had a peak of 22.8 kW for 24.3, and in `books-resize`, seed 7330, one had 35.7 for 38.0. Each of those peaks was the job's mean, and elections followed both jobs' ends.

**Cause.** [The search](counts-miss-the-peak.md) was only in the leader's memory, and asked for each piece once. And a manager that answers for silent nodes gives no draws, which started no search. Nor did counts of different nodes that came in one entry (billing seed 974002802). The records do not show which of these it was.

**Fix.** The log says which time is still to be searched, so a new leader goes on. A count whose peak is under its mean starts a search too. Pieces that lack some nodes' draws are asked for up to three more times, 12 s apart.

If the draws have died with their agents, each count's mean stands in for them. A check of peaks that was added to the billing seeds for this showed that need.

**Left open.** A peak that is shorter than such a count, about 2 s, is then too low.

**Test.** `TestThePeakIsFoundThoughItsSurveyIsInterrupted`, `TestCountsOfOneEntryShareOnePeak` and `TestAPeakThatNoAgentRemembersIsAtLeastTheMeanOfItsCount`.
