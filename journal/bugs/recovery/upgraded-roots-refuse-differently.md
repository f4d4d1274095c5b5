# Roots that were upgraded from 0.1.0 could refuse different requests

**Found by** an independent test of the operator's tools, by a model, as a lead: a replayed log of 0.1.0 gives other waiting changes than that version's snapshot. It was not shown on real processes.

**How it would show.** A node is dead under 0.1.0, and its floor is changed a thousand times. After the upgrade a root with a recent snapshot refuses the next change of any node, and one that replayed the log saves it.

**Cause.** Replay marks a change as replaced once a later one undoes it. That version kept both waiting. The bound on waiting changes then counted them.

**Fix.** Changes of nodes that format 1 or 2 saved count towards no bound of a new request (`countsTowardsBounds`).

**Test.** `TestWaitingChangesOfOlderFormatsRefuseNoNewOne`.

**Left.** One root may call a change of 0.1.0 replaced, where another calls it waiting or forgotten. A roster's version can differ too, which at most has it sent again.
