# Under distant roots, a survey outlasted the leases that it was to save

**Found by** the work on [a death under distant roots](../roots/distant-roots-and-a-kill.md), by a model.

**How it showed.** A manager that was cut from its nodes lost all their leases once the roots were 115 ms away, though the docs named 200 ms as the limit
for a second fault (`DELAY=150ms faults/roots/distant-roots-and-a-deaf-manager.sh`). It kept its enclave, and was not named, for over 2 s.

**Cause.** A survey spread its ten pings over the manager's round trip to the leader, and then gave it two more round trips to answer. Both allow for a manager whose own link is slow.
When it is the roots that are far away, all entrants' answers are equally late, and those three round trips were wasted.

**Fix.** Both waits go by how much the manager lags behind the quickest entrant. Until some entrant has had an answer, the whole wait stands.

**Test.** `TestADeafManagerUnderDistantRootsIsNamedAndCostsNoLease`.

**Cost.** Where all managers lag by over 100 ms, a survey sends up to ten more pings to each sampled node.

**What that left.** In seven simulated runs at each delay, no lease is lost at 155 ms on `ideal` devices or at 125 ms on `inband`, and most are lost at 165 ms and 150 ms.
The script, at 200 ms, was still wrong. Noticing the silence and collecting ten answers take about 1.2 s, and then the way to the roots is travelled ten times: once for
the summary, twice for the survey, twice for the commit, once for the offer, and four times to confirm the successor. A lease lasts 2.8 s.

| Option, judged by that sum and not built | Why not |
|---|---|
| Move with no survey once most nodes are silent | It saves two of the ten, which a leader with an entry under way loses again. Every dead rack would move its enclave |
| Let a successor renew before the root has confirmed it | A deposed manager could then prolong watts that have been given to others |

## The second fix

A manager that is far from the roots pings one node of each enclave at each heartbeat, and says "deaf" once five pings have had no answer. The leader then moves the enclave
to a manager that is not deaf, with no wait for a survey or for the entry under way. The survey goes on, and names the manager. The way to the roots is now travelled eight times.

The table has the runs of seven, at different phases of the renewals, in which any lease was lost, on `ideal` and then on `inband`.

| Each row adds to the one above | 150 ms | 175 | 200 | 225 | 250 |
|---|---|---|---|---|---|
| f1db4f7 | 0; 2 | 7; 7 | 7; 7 | 7; 7 | 7; 7 |
| No survey once a quarter of the nodes are silent | 0; 0 | 1; 0 | 7; 7 | 6; 6 | 7; 7 |
| Assignments get an entry of their own | 0; 0 | 1; 0 | 1; 0 | 4; 0 | 7; 7 |
| **Pings in place of that quarter** | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 1; 1 |
| The entry of their own, by itself | 0; 0 | 7; 7 | 7; 7 | 7; 7 | 7; 7 |

The quarter failed because renewals bunch. Six nodes of 64 renewed 0.4 s before the rest, and their leases had ended by the time that the rest were missed.
Pings also spare an enclave that has only lost a rack. They cost 25 messages a second for each enclave, and only while the round trip is over 240 ms.

| Not built | Why not |
|---|---|
| Take the assignment's commit as the successor's confirmation, and date its first readings back by its own clock | It saves four of the ten. But a manager's clock may stop, and a restarted agent answers a deposed manager |
| Let the successor read its nodes' clocks during the survey | It saves the same four safely, but needs a roster before a tenure, and new messages for agents |
