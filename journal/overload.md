# Overload

## A manager that is behind in a swing

**Problem.** `huge-day` lost 1.05%, against 0.3% at 9,600 nodes, and nearly all the difference was in the seconds when 41,666 nodes swung together. A
manager of 5,000 nodes spent 59% of its time in system calls. In one swing of a smaller copy, 9,600 nodes took 28,000 writes, 17,000 of them under 150 W: each pass
rewrote every node for a level that the next pass replaced.

`simulate score` on 9,600 nodes with two managers, and each datagram's cost doubled:

| Option | `misplaced_pct` |
|---|---|
| as it was | 0.82 |
| wait 80 ms for the root, not 15 | 0.81 |
| inertia, and let the manager's level stray further from the root's to match | 0.81 |
| **inertia alone** | 0.74 |

Inertia: while many messages pile up in a turn, each node skips changes under its own threshold, so fewer nodes carry a change of the budget. At the usual
costs it gave 0.54 to 0.48, and nothing changes for a manager that keeps up. We expected the wider band to be needed for it to work at all; it undid the gain.

On real processes the gain did not show clearly. `huge-day` scored 1.01 to 1.09 before it (seed 1) and 1.03 to 1.10 after (other seeds, and a noisier host, where the
first version scored 1.11 to 1.39). It was never timed alone.

This inertia has since given way to [a backlog](backlog.md). Only a manager that sets a pace still has any.

## Too few cores

**Problem.** Halcyon's 985 processes want about 4.5 cores. Squeezed onto 2 in the middle of a run, every lease ran out and stayed out. Late answers brought retries at 100 ms, then calls,
announcements to five roots and takeovers, and each made the answers later. Separate machines showed the same on a saturated network.

A 30 s day, squeezed for 10 s (12 s in the first row). The machine had other work, so the rows are not strictly comparable.

| Version | cores | `misplaced_pct` | `floor_drops` |
|---|---|---|---|
| first | 2 | 14.05 | 10,618 |
| a late manager sets a pace; retries back off | 2 | 12.50, and 3.84 on a second try | 9,231 and 8,182 |
| the same | 3 | 1.13 | 0 |
| also: a faster onset, witnesses, and nodes pace themselves by the round trip (99b1467) | 2 | 1.64 | 0 |

The cap held in all of them, and each recovered within 2 s of getting its cores back.

The pace alone came too late: it travels in grants, which are what a starved manager cannot send. A node that sees slow answers must hold back by itself. Reading the code showed
one more loop: when every grant arrives with an old anchor, a node thinks that its renewal is due again at every refresh.

The pace is set by the manager's own timers and not by round trips, so that a slow link to some nodes cannot slow down the others.

Letting renewals skip the queue for the next pass opened a hole: a floor raised between two passes gave a setting above the hardware's highest (seed 6816, a5ac48e).

On one core the first version never came up. The sensors' refreshes alone probably take most of a core; we did not try it again.

## A manager that never catches up

One manager for 9,600 nodes, at 0.99 core, broke `reuse`: a job stayed over 150 W a node short for 16 s. Each node's inertia was fixed, so under lasting load the same nodes
always skipped their raises. Inertia now rotates through the nodes every 3 s.

That ends the starving of one job and does not make a saturated manager keep the promise. In one run each, with the manager held to 0.68 core, the fixed inertia lost 1.53% and
starved a job for 12 s; the rotating one lost 1.61% and starved none, but left over 0.5% of the cap unused for 13 s. The simulator showed neither failure.

## Details beyond the manual

| Sign | Response |
|---|---|
| A node's answers come late | It keeps its news for its next renewal. |
| A node gets no answer | It backs off to one report in 500 ms, but tries about every 50 ms in the last 290 ms of its lease, plus its device's `write`. |
| Thousands of nodes announce themselves at once | Those that a root has no time for wait behind managers' messages, and their repeats are dropped. Whole rosters take turns. |

| Sign at a root | Response |
|---|---|
| A root or its leader has stalled for over 10 ms | That root waits up to 0.8 s longer before an election, for the next 8 s. |
| Circuits that span enclaves have thousands of parts | A manager reports at once only the parts that bind, were cut, or whose wants have moved by 8% of their ranges. Its full reports are spaced by 0.5 ms for each part beyond 64, and the leader's divisions by 2 µs for each part. |
| An operator lowers the cap or a limit | Other calls of the API pause until it is enforced, for at most 0.2 s and half of the time. |
| Many jobs run or end | The leader works on bills in turns of about 2 ms, and asks about running jobs less often. |
| A suspected manager turns out to be up, or all managers are late or miss nodes | The root waits longer before it suspects the next, and surveys less often. While many managers set a pace, none loses an enclave for being slow. |

Too much work makes targets stale, and leases go on. In every turn a manager sends the heartbeats, renewals and calls that are due, and its passes get only a bounded
part of the turn. If no pass has followed a lower offer within 60 ms (185 under the slowest pace), the kernel scales the last targets down.

| Sign | Response |
|---|---|
| A manager has over 1,000 grants to send | It tells the root first, and then serves the enclaves with the largest changes, reading in between. None waits over 150 ms for larger ones. |
| A manager's work keeps waiting, or round trips to an enclave's nodes have grown by over 20 ms | It sets a pace of up to 500 ms between each node's reports (a quarter of that for a large change), and spaces its passes, forecasts, resends and calls to match. |
| A manager or an agent has unread messages | It reads those first, and does not count their wait as anybody's silence. |
| A node's answers come late, or not at all | It reports less often, but tries harder just before its lease ends. |
| Thousands of nodes announce themselves at once | They wait behind managers' messages, and their repeats are dropped. |
| An entry, a snapshot, a dry run or the division of circuits would take over 3 ms | Another goroutine does it, while the leader goes on renewing leases. A long list of jobs is logged as its differences, in parts. |
| Roots stall, or a suspected manager turns out to be up | The roots wait longer before an election or a takeover. |
| Circuits have thousands of parts, or many jobs run or end | That work is done less often, or in short turns. The [journal](overload.md#details-beyond-the-manual) has the figures. |
| A root shares a busy machine | It has lowered its own niceness by 10, if it is allowed to. Its unit allows that. |
