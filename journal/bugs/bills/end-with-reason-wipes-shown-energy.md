# An end with a reason wipes energy that was shown

**Found by** an independent test of the fixes to bills, by a model. With no lists, a job that ran on through a restore fell from 220 Wh to 42. There is no bound in time.

**Cause.** [The fix for jobs that end in the outage](clearing-bills-job-ended-in-outage.md) made it, as [the call has two meanings](one-call-two-meanings.md).

**Left open.** That fix stays, since this bill shows its gap and the other charged too much with none. Both can be right only if clearing gets a word of its own. The [measured energy is now kept](doubt-outlasts-agents-memory.md), and a date within the hour bills it.

**Fix.** [`job clear`](one-call-two-meanings.md) has the second meaning, and a reason has none.

**Test.** `TestAReasonChoosesTheBillInFormat5Alone`; on real processes `end-with-reason-wipes-shown-energy`.
