# Parts that half work

**Problem.** A crash cost almost nothing, and a part that went on answering cost a lot. A manager that reached the roots but no node lost an enclave, became the
idlest and was given another. Only silence deposed a leader. And a suspicion of 300 ms, or an election timeout of 200, cannot work across a round trip of 400.

About 70 variants of one 20 s day on 2,400 nodes and five managers were scored in the simulator, each with a fault of 14 s (10 s for `root:all`). Cells are `misplaced_pct`, and `floor_drops` if any.
The figures are from before a better estimator, which halved the score with no fault.

| Fault | Before (`4703c60`) | After | On real processes |
|---|---|---|---|
| none | 0.77 | 0.75 | 0.81 |
| a manager dies | 0.89 | 0.88 | 0.86 |
| 2 of 4 managers reach no node | 15.3, 1,751 | 1.10 | 1.10, moved in 0.56 s |
| 2 of 3 | 20.5, 1,995 | 1.24 | 1.25, moved in 0.59 s |
| a manager's datagrams reach no node, one way | 5.40, 1,005 | 1.01 | 1.02 |
| a fifth of an enclave is cut from its manager | 1.44, 51 | 0.78 | 0.78, moved in 0.58 s |
| three nodes are | 0.79, 3 | 0.76 | |
| a manager's traffic takes 100 ms | 3.35 | 1.01 | 1.08 |
| it loses 30%, or 60% | 1.25; 2.08, 26 | 0.82; 0.93 | 0.92 |
| it is paused for 250 ms in every 400 | 4.65 | 0.84 | 0.89 |
| the leader dies | 0.85 | 0.85 | 0.98 |
| its traffic takes 50 ms, or 100 | 4.21; 6.99 | 1.07; 1.18 | |
| it loses 30%, or 60% | 1.73; 10.3 | 0.95; 1.04 | 1.01 |
| it is cut from 4 of 5 managers | 1.20 | 0.97 | 1.01 |
| all roots' traffic takes 200 ms | 19.2, 2,384 | 4.52 | |

At 9,600 nodes on real processes, on a host with a load of 40 to 110 on 32 cores, so that the runs with no fault are poor too. No run dropped a lease.

| Scenario | Runs | With no fault | Simulated, and with no fault |
|---|---|---|---|
| `deaf-managers` | 0.90, 0.74 | 0.89, 1.07 | |
| `slow-leader` | 1.55, 1.56, 1.32, 1.85 | 1.04, 1.33, 0.98, 1.03 | 1.15 and 0.52 |
| the same at 50 ms | 1.39, 1.71, 1.35, 1.44 | the same | 0.96 |
| `distant-roots` | 5.25, 5.32, 4.97 | | 4.62 |

## Managers: ask before moving

| Option | Result |
|---|---|
| Move when nodes complain, and guard against moves that did not help | What there was. It cannot tell a deaf manager from dead nodes, so it needed a wait for the reserve and a gap of 30 s, and those left nodes at their floors beside a sound manager. |
| The same, and remember which managers failed | Not built. Each trial still costs a takeover, and the nodes that nobody reaches still need both guards. |
| Rivals ping the whole enclave | Not built. It is exact, but about 1,500 datagrams each time, and most often when the cluster is overloaded. |
| **The manager and three rivals ping a sample** | Chosen. A move needs a rival that did better, so both guards went. The same survey vets a move that evens the load. |

Delay and loss are not taken from the pings, but from the heartbeats, which are there anyway. A manager is slow against the best third and not against the best, or one quick
manager could be left with the whole machine.

- **One answer was no proof.** At first a node counted for a rival that had any answer from it (`a7606f2`). A node that lost most of its datagrams then moved its enclave by chance and had sound
  managers named as deaf (seed 59021 of that day). Ten answers against none happen by chance about once in a thousand, whatever the loss.
- **A back-off outlived its complaint.** A node that was cut a second after a slow start waited 3 s for its survey (1 of 100,000 seeds).
- **Short datagrams prove little.** A link that loses only long ones passes heartbeats and pings, so a silent enclave now counts as its manager's delay.

## Leaders: the managers vote

Round trips between roots would show a slow leader, but not one that is cut from the managers. So each manager measures its way to the leader, and to all roots once that is poor.
This replaced the hand-over of a leader that no manager answered, which took a second.

The measure is the shortest recent round trip, and a leader whose own ticks are late stays. Otherwise a leader that is merely busy would always look worse than its idle followers, and the work would
follow the office. The price is that a leader that is paused for 100 ms in every 200 stays too, at 1.37.

That was not enough at first. Importing 9,766 circuits ten times into 250,000 silent nodes with three managers changed the leader 14 times in a minute, with no fault.

| Change | Hand-overs |
|---|---|
| A late tick excuses the leader for 20 times as long, and roots are compared only on heartbeats that all were sent | 4, and 10 in a second run |
| **A manager also takes its own turn off each round trip, and a leader is allowed 25 ms and not 15** | 0 in two runs |

We had blamed the leader's stalls. A trace showed that the managers were the busy ones: with turns of 30 ms, some follower's answer was read one turn before the leader's.
The wider margin keeps a leader whose traffic takes 10 ms, which costs about 0.7.

**A lossy leader elected itself.** Its call to campaign was lost three times running, and twice it timed out first and won with its longer log (seed 9098).
A leader that yields now waits one longest election timeout more than the others. It is not barred, since it may have the only log that can win.

That failed again once followers had [patience](patience.md) (seeds 20000914 and 20007032). Lost heartbeats look like a leader's stalls, so its followers waited up to 0.8 s longer,
and refused each other their votes, while it waited only 0.28 s more. It now repeats its call at every tick until an election begins. A call overrides patience, and older roots understand it.
We did not build a longer wait for the old leader, which costs time when only it can win, or a new field in the hello, which is lost as often and sent a fifth as often.

| A leader loses 30% or 50%, in fresh seeds | Seeds | Not replaced in 3 s | Median | p99 | Longest of the rest |
|---|---|---|---|---|---|
| One call | 1,044 | 5 | 0.53 s | 2.21 s | 2.92 s |
| **A call at every tick** | 1,044 | 0 | 0.46 s | 0.99 s | 1.58 s |

**Agents get no vote.** A leader that hears no agent cannot record a new address, so we let a follower that kept hearing one take over (`ecc07ec`). One agent with a lossy link then caused an election
every 2 s, and each restarted the listening after a recovery (2 of 30,000 seeds). It was taken out, and [a rule with probes](bugs/roots/deaf-leader-stays.md) has its place.

## Distant roots

The leader resigned, because answers pause for a whole round trip when a link turns slow. No successor could be elected, and any that was would have suspected every manager.
Now a manager's silence is the gap between its echoes and not their age, and elections allow for the round trip. That alone gave 7.4 with no drops, and 7.84 on real processes at 9,600 nodes.
Roots 300 ms apart still split every vote for 10 s, since all campaign at once; a candidate now stands aside for a better one.

The rest was watts that arrived as the dip that freed them ended. Keeping each enclave's recent peak for some round trips:

| Delay | none | 1.5 | 3 | 5 | on a `small-day`: none | 1.5 | 3 | 5 |
|---|---|---|---|---|---|---|---|---|
| 50 ms | 3.39 | 4.00 | 4.17 | 4.09 | 1.73 | 1.89 | 1.82 | 1.66 |
| 100 ms | 5.73 | 5.98 | 5.82 | 4.22 | 2.51 | 2.31 | 2.18 | 2.24 |
| 200 ms | 7.42 | 6.68 | 4.57 | 4.81 | 3.52 | 2.91 | 2.83 | 2.90 |

So peaks are kept for three to six round trips, and only from a round trip of 150 ms.

**Limits.** A delay of 300 ms drops nothing, and one of 400 ms drops every node: a renewal is then confirmed too late for the root term. At 200 ms a second fault costs leases too:
67 for a dead manager, 1,024 for two deaf ones and 1,987 for a dead leader.

## A narrow link

A manager with 600 nodes behind 5 Mbit/s, in the simulator, where each message is a datagram. The last two columns are faults that sending less does not cure.

| What sets a pace | queue of 20 ms | 100 ms | 1 s | 20% loss and jitter on all nodes | 100 ms on 300 nodes |
|---|---|---|---|---|---|
| nothing | 7.4 | 10.8, 1, `reuse` broke | 16.1, 815, `reuse` broke | 2.81 | 1.54 |
| delay or loss, adding up | 6.1 | 6.1 | 7.6 | 8.01, 6 | 1.73 |
| delay alone, adding up | 5.3 | 6.5 | 7.6 | 5.49 | |
| in proportion to the delay | 6.4 | 6.5 | 7.1 | 3.55 | 2.44 |
| **in proportion to what it has grown by in 2 to 4 s** | 7.0 | 6.4 | 7.0 | 3.13 | 1.84 |

We expected more inertia and less pace to do better. It gained nothing, and with 600 nodes behind the link too, a queue of 1 s then dropped 939 leases.

On real processes, with `tc` in a network namespace (`htb` at 5 Mbit/s each way for 25 s of 30, and a queue of 100 ms):

| Behind the link | Before (`4703c60`), one run | After, three runs |
|---|---|---|
| 600 of 2,400 nodes, and one of four managers | 7.27, 1,706 | 0.99 to 1.51 |
| the only manager of 600 nodes | 11.1, 1, `reuse` broke | 4.07 to 4.41 |
| the same with an agent for each node, and a queue of 1 s | | 5.50 to 5.70 |

Sharing datagrams, which came in between, has a part in that: with it and no pace the first two rows were 4.12 with 2 drops, and 9.55 with 18 and `reuse` broken.

**The test passed by its three seeds.** An unrelated change made one fail, and on 120 others (240 nodes behind 2 Mbit/s, with a queue of 1 s) 10 failed with or without it.
A trace of the pace showed two causes. A round trip of over 1.28 s counted as no answer, and no answer as no queue, so the pace ended in the worst congestion. And it ended within a second of calm, before the next burst.

| Change, by itself unless it says "and" | Seeds of 120 that fail | Of those, with floor drops |
|---|---|---|
| none | 10 | 3 |
| ping always, and not only after a late cut | 17 | |
| three times the gain | 7 | |
| a usual round trip over 6 to 12 s | 4 | |
| large news waits half a pace, not a quarter | 24 | |
| the pace stands while no ping comes back | 6 | 0 |
| and it eases half as fast; **a quarter**; an eighth | 0; **0**; 0 | 0 |

## Details beyond the manual

In a survey, managers ping the same nodes. The pings fill a datagram, unless grants are being lost: then 30 short ones to each node compare the managers' losses.

- A survey begins when nodes are silent, report that their grants do not arrive or announce that those have stopped, when a quarter of an enclave's grants are lost, when a manager's lag has been twice the best third's plus 15 ms for 300 ms,
  or when the load is uneven.

The root gives an enclave to another manager, under a new fence, when its manager's heartbeats have not made the round trip for 300 ms while another's
have (up to 1.2 s after wrong suspicions), or when a survey shows a better one. With the roots over 120 ms away, a manager that reaches none of its nodes is replaced without a survey.

- In a **survey** the enclave's manager and up to three rivals ping about 12 of its nodes. The enclave goes to a rival that reaches clearly more of them, or that
  reaches as many and is quicker or idler. So nodes that nobody reaches move nothing.
- A survey begins when nodes are silent or miss grants, when a manager lags far behind the others, or when the load is uneven.
- A manager that was silent, slow or missed nodes gets others' enclaves only once it has been well for 1 s, doubled at each relapse up to 32 s.
- Managers also measure their lag to the leader, and to every root while that is poor. The leader steps down when 1.5 times as many managers rate a follower as fast,
  unless its own timers ran late. Elections and roster resends allow for the measured round trip.
