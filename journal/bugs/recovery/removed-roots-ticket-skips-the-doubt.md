# Each leader weighed a reboot by its own process alone

**Found by** an independent test of the fixes to the roots, by a model (`removed-roots-ticket-skips-the-doubt`, `takeover-undoes-a-confirmed-reboot`). A removed root that still had its ticket led two rolled-back ones with no doubt. And a takeover after `confirm` raised the doubt again.

**Cause.** The flag "all rebooted" belonged to one process, and only a process that had led ever dropped it.

**Fix.** Replicas tell each other the flag in their hellos, and each drops it at the first proposal past its bar. The leader proposes its doubt before anything else.

**Cost.** One byte in a hello. A removed root whose process never stopped still counts as a root at work.

**Test.** `TestOnlyAPowerCutCountsAsARebootOfAll`, and both scripts. No Go test has the leader with an old ticket.

**What went wrong first.** Followers apply an entry up to 250 ms after their leader, so their hellos still had the flag when it had applied a `confirm`, and it doubted again. A test of long reads failed once for that. A leader now ignores them once a proposal of its term is applied.
