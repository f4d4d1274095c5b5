# Late and divided counts missed the peak

**Found by** an independent check of the promises, by a model. In `books`, seed 8801, a job had a peak of 24.4 kW for 26.3, with no gap. `books-restore`, seed 31001, had three such jobs.

**Cause.** A count has four sums of its nodes' draws. Nodes that answer late are in another count, whose sums were not added. And all the time that a restore lost was one count.

**Fix.** Once such time is paid for, the leader asks all the run's nodes again, 2 s at a time, and logs only a higher peak.

**Rejected.** Adding the counts' peaks, which are of different moments. Counting the time again, which drops its energy if an agent has restarted.

**Cost.** Up to 100 more questions for a run, two at a time, and only while it owes no answer about energy. A record can be corrected for its peak alone.

**Left open.** The search reaches back 200 s. [An election once ended it](survey-ends-too-soon.md).

**Test.** `TestNodesThatAnswerApartShareOnePeak` and `TestAPeakInTheTimeThatARestoreLostIsFoundAgain`.
