# Who witnesses a fall to the floors

## The problem

The leader wrote a fall into the history in two cases: it saw many nodes silent for a whole lease, or it had itself waited
over 4.75 s for a leader. Both need a witness that outlives the outage. With one root dead and the leader restarted
(`fall-not-in-history`), the fall was recorded only if the root that had stayed up won the next election. No alert went by
the history either, so falls of 11 and 18 s passed between the scrapes and the `for` of `WattleaseNoLeader`.

## Options

Only the last was built. The others were set aside by listing the falls that each cannot see.

| Witness | Misses |
|---|---|
| Followers pass their last sight of a leader to the new one | All roots restart or pause together. A manager's pause. Outages of 3.5 to 4.75 s, in which leases may or may not run out |
| The log keeps a time, written every second | The last two of those. It also costs a disk write a second on an idle cluster |
| Managers report the gap in the root's confirmations | The manager's own restart. It must also guess whether leases ran out |
| Managers read the deadline in each report, which has it already | A lapse between two reports, of up to 0.5 s. A manager that dies just after the nodes return |
| **Agents report their lapses** | An agent that restarts within a second or two of its return |

## The design

An agent notes when a new write lands after the last deadline had passed, and repeats its last three lapses until its lease
has been unbroken for a minute. Leases need a leader, so that minute is one in which some leader could save the event. Nothing is
acknowledged. The manager groups the lapses by quarter-seconds and sends at most 32 groups, four times a second. It also reads
the deadline in each report, as in the fourth option, which covers falls still under way and agents of the last release.

Any leader compares the groups with the history. A lapse is told if a fall is dated within it, give or take 2 s and a tenth of its age.
So the history is the only state, `Apply` is unchanged, and no new format is needed. The leader's own guess from the gap between leaders is deleted.

The alerts go by the age of the newest fall in the history. A counter would start again under each leader, and a warning in `status` would
stay for minutes after all is well. A fall of most nodes pages. A smaller one raises a ticket, because powering down 64 machines looks the same.

Since a fall now pages, the leader must not guess one. It had taken 2.5 s without a manager's summary for a fall, although such a manager can renew leases for 4.3 s. It now waits those out.

While all is well this costs one byte in each report, and no message.

## A wrong guess

Reports first carried the manager's own type, with nanoseconds and a count of nodes. The longest report then took 1,155 of the
1,150 bytes allowed. Milliseconds in 32 bits take 11 bytes a lapse at most, not 26.

## What is left out

Fewer than 64 nodes that fall within 2 s of each other make no event, or a flaky rack would push all other events out of the history.
