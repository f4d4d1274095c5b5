# Giving way to a takeover

**Problem.** On 32 cores `giant-peak` dropped 401, 1,791 and 0 leases when a manager and the leader died together. Runs that lost a few cores dropped some with no fault.

## Where the time went

A trial build logged each step of each takeover, and the least time that any lease had left, which is the *margin* below.
Each column is one run of `giant-peak`, seed 5. The times are in ms from when the followers saw the leader's connection close, for the slowest of eight enclaves.
That was itself about 250 ms after the scenario's time for the kill.

| | 32 cores: before | Rescues first | 24 cores: before | Rescues first | **And all give way** |
|---|---|---|---|---|---|
| A root leads | 63 | 60 | 117 | 110 | 73 |
| It chooses successors | 694 | 565 | 637 | 1,446 | 460 |
| That is committed | 788 | 655 | 772 | 1,595 | 593 |
| They have their rosters | 1,230 | 872 | 1,064 | 2,091 | 788 |
| They have called | 1,418 | 937 | 1,561 | 2,175 | 794 |
| All nodes have claimed | 1,574 | 1,094 | 1,703 | 2,376 | 807 |
| All are renewed | 1,929 | 1,227 | 2,155 | 2,802 | 915 |
| Margin; `floor_drops` | 0; 2 | 850; 0 | 0; 203 | 0; 3,303 | 958; 0 |

- **The election was quick.** I had expected it to be the largest part.
- **A lease was already up to 1.7 s old,** since a starved manager's turns take up to 450 ms.
- **A takeover needs five or more such turns,** and its calls, claims and grants each waited in line behind the largest job's end.
- **The wait for a silent manager was stretched twice.** Long gaps raised it to 1.2 s, and only 50 ms of each of the leader's long turns counted. A manager that died alone was replaced after 1.8 to 1.9 s.
- **An enclave gets no renewal while its offers pass a lower limit.** A late manager left that to the kernel's fit, 185 ms later, when the next lower offer might have come. That fit also rewrites every node, and did so up to once in 2 s.
- **A restarted manager was given five enclaves in 0.7 s** to even the load. It fell behind, and 112 leases ran out that their old managers would have kept.

## The changes

| Change | By itself |
|---|---|
| A takeover's calls, claims, passes and grants go first | From the commit to the last renewal: 0.57 s against 1.14 on 32 cores, but 1.21 against 1.38 on 24. The next row and the hush were on too |
| A late manager follows a lower offer at once, with no forecasts | The kernel's fits fell from 0.1 to 0.5 a second in most of a small run to at most 0.1 |
| Managers that have set a pace only renew and cut during an election, the leader's alert, or a takeover of their own | 0.32 s against 1.21. Their pace then rises, so their agents report less too. That trial timed 1.2 s from the election, in place of the alert |
| While all are short of CPU, the wait for a manager is 675 to 900 ms, and 200 ms of a leader's turn count | A lone death was acted on after 1.37 s against 1.93, once each, with the lab's delay. The cap alone gave 1.23 to 1.71 |
| An idle manager then gets one enclave in 1.5 s | Not measured alone |
| A manager also gives way while a fifth of its renewals are late | Doubtful; see below |
| The leader withdraws the cuts that a dead manager never heard | Not measured alone. A successor had waited up to 0.67 s to fit its offer |

The last row could have been a flag in the offer, and a rule in the manager's kernel. A plain raise does the same, and the root's kernel already refuses one during a lowering. Neither kernel changed.

Giving way needs a pace or long turns. With ample CPU a takeover is quick, and the others' sharing should go on.

## With no fault

30,000 nodes on two cores of a busy machine are about twice as starved as 250,000 on 32. Three builds ran at once, three times.

| | Median margin, ms | `floor_drops` |
|---|---|---|
| Neither | 276, 646, 981 | 0, 0, 108 |
| **Managers give way to late renewals** | 857, 697, 781 | 0, 120, 0 |
| A hush: an agent whose renewal came late holds large news and acknowledgements for a whole pace | 917, 827, 417 | 0, 0, 0 |

The noise is as large as the differences. The first was kept since it also won a fourth pair, by 0 drops to 104, and on 19 cores. These trials called a renewal late at 1.8 s left.
The product does so at 1.5 s, so as not to stop the sharing in every swing. The hush saved no reports that could be measured, and was not committed.

At that load passes are under a tenth of a manager's time, and nodes send little more than their two renewals a second. Nothing is left that could give way.

## Where it stands

`giant-peak`, seed 6, with two more failures: a manager alone, and later another with the leader. One run each, on hosts of very different speeds.

| Build | Cores | Waited for the host, core-seconds | `floor_drops` |
|---|---|---|---|
| 15d0d045: the first three changes, and the fifth | 24; 19 | 30; 2 | 748; 6,347 |
| That, the cap of 900 ms, and late renewals | 24; 19 | 9; 17 | 125; 0 |
| That cap, and the hush | 19 | 1 | 0 |
| All but the last change | 24 | 208 | 2,378 |

On 24 cores every drop followed the manager that died alone. **So a quarter fewer cores can still cost leases.** The last change came from these runs, and they were not repeated with it.
When the host took a third of the cores, and stopped agents for up to 5.6 s, `giant-day` dropped 312,009. No lease outlasts that. With half taken, the cluster did not come up.

24,000 nodes on two shared cores, with those three failures, dropped 0, 0 and 408 with all changes. Beside them 9d6865a1 dropped 21,586, 3 and 4,346; it also lacks other savings of CPU.
Its first run used only half a core and never recovered, for a reason that was not traced.

These are e130fab2 and f1db4f7 in turn. Three scenarios ran at once, each on its own 8 or 12 cores. The cores waited under 10 s for the host in each round, but 253 s in f1db4f7's first.

| `misplaced_pct` | e130fab2 | f1db4f7 |
|---|---|---|
| `huge-peak` on 12 cores, fresh seeds | 4.00, 3.98, 3.59 | 15.24, 5.89, 5.70 |
| Its `floor_drops` | 0, 0, 0 | 381,781, 29,185 and 6,197 |
| `hard/striped`, one core for each root | 3.67, 4.06, 3.01 | 6.76, 5.82, 6.10 |
| `hard/slow-leader` | 1.70, 1.77, 1.63 | 1.80, 1.62, 1.53 |
| `hard/distant-roots` | 4.59, 4.88, 4.79 | 4.91, 4.81, 4.97 |
| `hard/deaf-managers` | 1.16, 1.24, 0.99 | 1.33, 1.11, 1.06 |

No other run dropped a lease, and none held an election without a fault. `hard/striped` misses its 2.5.

**Not tried:** a leader that hangs, or is cut off, on a starved machine. Its election waits up to 0.8 s longer than a killed one's.
