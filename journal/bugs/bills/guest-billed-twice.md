# A root that lagged billed a guest's time to its host too

**Found by** two independent tests of the jobs' records, by models, and by the billing seeds.

**How it showed.** A follower was paused, cut off or restarted while a second job shared a job's nodes for 8 s. The first was billed 469 kJ for 305, with no gap, and the second was billed too.

**Cause.** The follower heard the host's new tally before it had applied the guest's start. It took the unknown job for one that was long over, and added the node's draw back to the host's start. Its record had the most time measured, and won.

**Fix.** When a root learns late of a job, or skips entries, it takes back what it had concluded about the tallies that follow that job. And no tally is carried back over an earlier one of the same agent.

**Test.** `TestATallyThatOvertakesItsGuestsEntriesIsNotCarriedBack`, `TestATallyAfterAGuestThatTheBookLacksIsNotCarriedBackOverTheOneBefore`; `guest-billed-twice`, `restart-bills-guest-twice`.

**Cost.** A start that tallies have overtaken costs a pass over all tallies, beside the root's loop.
