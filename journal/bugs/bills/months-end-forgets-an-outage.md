# A month's end made the book forget an outage

**Found by** an independent test at the limits, by a model: `months-end-forgets-an-outage`.

**Symptom.** 12,000 jobs ran, and their connector was down from just before a month's end until five minutes after it. A job that had ended paid until midnight, new ones lost that time, and their neighbours paid for it. There was no gap and no warning. With any number of jobs, an outage that lasted an hour past midnight did the same.

**Cause.** Each piece that the month's end cut off counted as an ended job. Over 10,000 of those are forgotten after five minutes, and dates add nothing before the last forgotten end. No job ends in an outage, so nothing else moves that time.

**Fix.**

- The pieces do not count towards `usualWeight`. They stay for the usual hour, and for up to a day while no list has come since the cut.
- If a list still comes too late, a job that it starts has the forgotten time as a gap. A job that had ended before a forgotten cut gets a gap as long as the time that it overpaid. `status` says `bills_incomplete` for both.

**Cost.** The book is up to six times its usual size for an hour after a month's end, and not for five minutes. Its snapshots are packed meanwhile.

**Not changed.** Dates for a run that both began and ended in forgotten time add nothing, since the archive may have it from its notices. That needs an hour, or 10,000 ends, in which notices did arrive. The manual gives that limit. Neighbours' forgotten records get no gap either, only the warning.

**Tests.** `TestAListCorrectsAnOutageAcrossAMonthsEnd` and `TestAListThatComesTooLateForAMonthLeavesGaps`.
