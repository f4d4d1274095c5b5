# 250,000 nodes on 32 cores

**Problem.** With the learned forecast, `giant-day` on one machine misplaced 10 to 13%, dropped half a million leases and broke `reuse`. So did 541ef50 on that machine, at 3.4 to 6.5% and with 13 elections.
Its cores are slower than those on which 541ef50 once scored 0.58, and its host takes some away. That made it a good test of overload, and a poor one of small gains.

## The roofline

At 100,000 nodes a node-second cost 72 µs in the managers and 84 in the agents, so 250,000 nodes needed 43 cores. Between swings the loss is 0.2 to 0.3% at any size. The rest is the
15 swings of the large job, each of which misplaces about a tenth of the machine for as long as its work takes. A swing needs one report, one forecast and one grant for each node, about 12 µs, and gets three or four.
That is some 10 core-seconds, on the 10 or so cores that steady work leaves free. With no steady work and no second grant it would take 0.1 s, and the day would score about 0.55.
So 0.45 is out of reach on this machine, for any design that signs a message for each node.

The managers' profile is flat: forecasts 23%, system calls 16%, sealing and opening 24% (of which look-ups by name are 7% and SHA-256 7%), finding levels 5%. So the count of messages matters more than the cost of any.

## Fewer messages and forecasts

Simulator, 4,000 nodes of the giant days' kind, two seeds. Counts are for each node-second on the `ideal` day.

| One change | `misplaced_pct`: `ideal`, `inband` | Forecasts | Grants | Reports | Kept |
|---|---|---|---|---|---|
| None | 0.343, 1.675 | 4.4 | 8.4 | 6.5 | |
| Steps of 2% of a range, for 1% | 0.378, 1.679 | 4.2 | 6.5 | 5.6 | when crowded |
| Steps of 4% | 0.454, 1.736 | 4.0 | 5.4 | 5.1 | when crowded |
| A job stirs at 3%, for 1% | 0.337, 1.685 | 3.8 | 8.4 | 6.5 | at 4% |
| A want changes for 0.6%, for 0.25% | 0.366, 1.675 | 4.8 | 8.7 | 6.9 | no: the climb then moves it |
| A grant waits 25 ms for the rest of its raise | 0.343, 1.679 | 4.4 | 8.3 | 6.5 | no |
| News half as often, with the 2% steps | 0.470, 1.692 | 3.3 | 6.1 | 5.1 | no: a pace does that, later |

Wide steps always would cost a small machine a tenth of its score. So they widen with the lateness of a manager's heartbeats (57750ba). The rarer forecasts, with held nodes at 2 s, moved the shapes by 0.01.

## Why it collapsed

Less work did not end it: 10.2% after those changes. Each manager's longest wait rose by 0.3 s every second, to 4 s. Four things fed themselves.

| Cause | Change | Evidence |
|---|---|---|
| A manager judged its load by its timers, which stayed on time while its socket filled. The root's messages waited behind seconds of reports | Reports over 200 ms old are dropped unopened, and the queue counts as lateness (dbff526) | Not shown by itself: one pair under the old priorities went the other way, 11.3 against 8.8 |
| The lab ran managers and agents at a niceness of 14 and 19. Linux then left cores idle | 6 for both (378762a) | On 8 cores and 56,000 nodes, equal priorities used 7.6 cores for 6.9 to 7.4, and scored 4.5 for 7.3 to 9.2 |
| A late answer made each node ask again after 50 ms, just when its manager was busiest | After 200 ms, unless grants have been lost (a0e676a) | Renewals fell from 2.0 to 1.6 a node-second |
| Most managers were slow by turns, and the few that had not been yet got their enclaves: one had 73, for a mean of 8 | None gets over twice its part while others could serve (bd06442) | Seen in one run of six, which had 2,272 takeovers |

[Surveys](short-turns.md) were a fifth. With the first two, those paced, and the [agents' savings](agents-cores.md), single runs at full size scored:

| The lab's priorities | `misplaced_pct` | Drops | Elections | The leader's longest wait, ms |
|---|---|---|---|---|
| All equal | 3.8, 2.9 | 14,501, 338 | 2, 0 | 2,008, 990 |
| A niceness of 6 for all but the roots, before bd06442 | 4.2 | 40,202 | 0 | 205 |
| Three cores kept for the roots | 3.0, 2.7 | 1, 0 | 3, 6 | 1,165, 814 |

The second is kept, since only it gives the leader a core when it needs one, as a real cluster does.

## The result

378762a and 541ef50, alternately, on three fresh seeds. The host took little this time.

| | `misplaced_pct`, 541ef50 | Drops | Elections | `misplaced_pct`, 378762a | Drops | Elections |
|---|---|---|---|---|---|---|
| `huge-day` | 0.74, 0.65, 0.60 | 0 | 0 | 0.75, 0.74, 0.72 | 0 | 0 |
| `giant-day` | 2.15, 1.89, 1.74 | 0, 0, 234 | 3, 1, 2 | 2.75, 3.23, 2.67 | 2,315, 16,639, 2,581 | 0 |
| `giant-peak`, with one election for its kill | 15.23, 10.44, 5.49 | 0.5 to 1.8 million | 17, 15, 16 | 3.68, 3.64, 2.98 | 4,789, 3,356, 288 | 4, 2, 4 |

The collapse is gone, and `giant-day` is still worse than it was: it broke `reuse` in all three runs, and 541ef50 in none. Agents take a quarter less than then, and managers half as much again.
Those runs have about 200,000 `floor_writes`, and even `huge-day` has hundreds with no fault. Their cause was not traced.

## What gained little or nothing

| Idea | Result |
|---|---|
| A layer's sums in registers, in plain Go | 2.9 µs a forecast, for 2.3 with the library's SSE |
| Listing the live inputs without a branch (6217d60) | 1.4 to 2.0 µs. Kept: the time was in wrong guesses, not in arithmetic |
| A library with AVX-512, on top of that | 1.3 µs, a new dependency, and other bits on processors without FMA |
| Loading all of a member before a report is handled | 1% of a manager |
| Sending a burst as one segmented datagram | 1.5 µs a datagram for 4.9 in a test, but a turn's sends are mostly one wake-up of 30 µs. Not built |
| Foretelling turns 20 or 40 ms sooner; turns 8 ms apart; slices three times as long or as short; 2 or 60 ms of patience for the root; huge pages in managers | 1.66 to 2.48, where no change gave 1.69 to 2.40. The host was taking a quarter of the cores, so this shows only that none is large |

## The managers' policy

A manager's kernel, `manager/grants`, came by a pure move (7881397): 400 seeds replayed with the same messages. Its policy gets a slice of each turn (d5cab85), and a pass without one does all that leases need.
Forecasts on a goroutine, as the [root divides](root-kernel.md), were built in 325254a and taken out again. No comparison of the two was kept. A manager runs on one thread, so that would need a second core for each.

## What is left

A node gets about seven settings for each dip and rise, where two would do, since the machine's level moves in stages as enclaves report. A root that knew a job's enclaves could tell where the level is going from the first few.
That is the one change in sight that would halve a swing's work, and it would help a lone manager too.
