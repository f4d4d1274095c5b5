# Counting a job's energy between its notices

**Problem.** Under random faults, jobs were overcharged with no gap shown. A job of 0.3 s, whose nodes heard of it after its end, had 171 kJ for 28. After all roots restarted, a right
record was replaced by one 3% too high. A tally ran from when its node *heard* of a job to when it heard of the end, and each root [fitted that](job-records.md#accuracy) to the notices from when
messages happened to arrive. So the fit was a guess, each root made another, and the larger won. A node that never heard of a job left a gap, although it had read every sample.

## Options

The first four were weighed on paper.

| option | why not, or why |
|---|---|
| clip the fit's opening edge, and prefer the smaller record | mends two symptoms. Roots still differ, and a job that no grant named still has nothing |
| agents stream their draw, and roots cut it up | needs no word to the agents. But any second may turn out to hold a job's end, so all must be sent finely: about 250 bytes a tally for 30. A root with a new disk would lack the start of every long job |
| the time of the last change, in rosters and grants | a node that is cut off misses changes: A, idle, B looks like A, B |
| nodes' own wall clocks | one more assumption, about 9,600 clocks |
| **the leader tells each node its stays, until a tally answers** | chosen. The agent has every reading, so it cuts exactly. Roots only add, and so agree. It also divides a shared node |

Stays ride on grants and tallies on reports, so no agent gets or sends a datagram more. The price is that a job's last tallies come after about 0.7 s, where they took 0.35 s.

## The time at the node

A heartbeat's answer carries the leader's wall clock. The manager bounds it by that round trip, and the agent by its own. Dates move only as far as the bounds force them, so a delay moves none.

- **Readings are the clock between grants.** A node's clock may drift by 5%, and change its rate during a cut. A sensor's samples do not. Without this, 3 of 1,000 seeds fail.
- **The first bounds may be wide.** Their middle was kept at first, and later corrections were taken for drift. That put a job's end 317 ms off after a held-up heartbeat, and a link of 426 ms each way
  overcharged by 3.6%. A new agent now moves all its dates until the bounds are within 40 ms.
- **A manager whose clock has stopped** gives bounds that are simply old. Waiting for a second such grant was not enough, since a new leader refreshes them once. Two corrections must agree.

## What the seeds found

They hold every record that any root makes to the integral of the true draw. With the first design, about 1 in 1,000 failed.

| wrong | cause | change |
|---|---|---|
| 1.2 to 1.6% on `ideal` | several settings between two readings, of which one was taken for the change | between instant readings only the demand is guessed, and the known bound is laid over it |
| far too much | a node's removal has no date, so a root that replayed it billed until its restart | such an entry takes the date of the last request |
| half the energy, with no gap | the end of the job before was lost, so the agent divided the node between the two | a node is told all that it has not answered, together |
| a guessed end 4 s late | it was the root's clock at the replay | it is a date in the log |
| a node left out, with no gap | a root that had missed the node had the smaller gap, and won | the earlier end wins, then the more time measured |

"Of two whole records the lower wins" looked safe and was wrong: a tally that was halved by mistake must be able to rise. The newer count wins.

## A missed end

Telling a node everything together was not enough. A leader may have forgotten the job before, or the list may be split over two datagrams. The node then closed the next job's tally with half
its energy. It mended that a round trip later, unless it was removed first: 2 of 150,000 runs of seeds, with no gap shown.

| option, the first three on paper | why not, or why |
|---|---|
| the leader adds every running stay of the node to whatever it tells | the book would need an index by node, which a flood of notices makes dear |
| an open stay counts if it came in the same grant | a manager keeps an old leader's word for a node that is cut off, and delivers it with the new |
| every tally stops where the other stays were last confirmed | jobs that truly share a node would have to be confirmed for ever |
| **the leader dates its word that a stay lasts, and a tally waits for a word as late as its own start or end** | chosen. The older stay's tally asks for it. It costs one round trip, and only on a shared node |

A tally that waits for good is a gap, which is the honest answer.

## An edge that is dated a little wrong

On a sensor with no window, a job of just over 100 samples was 1.02 to 1.3% high. It looked like the division of a reading by time. It was one whole reading of the neighbour's: the node's dates
were some milliseconds off, so the reading seemed to lie inside the job. At 1.2 kW beside 3.1, one reading is 1.6% of a hundred. A reading within half the bounds' width of an edge is now left out.

## A notice that waits

The leader dated a notice once it had parsed it. One that arrived during a lowering first paused for up to 0.2 s, so a job of 1.03 s was recorded as 1.17 s and overcharged by 12%, with no gap.
In runs with faults, 76 of 2,054 notices were 60 to 200 ms late. Letting notices pass the pause would have slowed lowerings, and left the other waits: a rate, a slow body, an election.
So a root notes a call's arrival before all else. A follower passes on how long it has held the call, in the header that retrying clients already send, so older leaders understand it.
A date in its place would have brought in the difference between two roots' clocks. An end that arrived before its start, and is saved after it, takes the start's date.

That left the trip itself. In one of 496 records under faults, a job ended at 40.42 s and its record at 40.84 s, with no gap. The run was not kept, so its cause is not certain. There were three ways to be late:
the header was written before the connection was made, a cut or a paused leader held the request, and the lab dated a notice from its latest call.

| option, the first three on paper | why not, or why |
|---|---|
| write the header once connected, and use the kernel's time of arrival | a cut still delays a request unseen |
| the client's own wall clock | one more clock to trust, on every login node |
| a second notice that corrects a slow first one | a new kind of entry, and a record that is wrong meanwhile |
| **the client reads the root's clock, and dates the notice by that** | chosen. The reading has bounds. A start takes the late one and an end the early one, so no delay can lengthen a run |

It costs one more round trip in 5 s, which for a hook is each time, and a record is short by up to a round trip. A caller that sends no date, such as `curl`, is dated by its arrival as before.

In 30 real runs of 128 nodes with ten random faults each, on all three devices, none of 1,985 records was longer than its run, and they were up to 13 ms shorter. The worst of 100 samples
or more was 0.21% off, and the 57 with a gap were all on agents that were killed or paused. At the old rate, four would have been too long.

## Figures

Real processes: 128 nodes, about 46 jobs of 0.3 to 10.5 s, and nine random kills, pauses, cuts, delays and drifts, on `ideal` and `inband` in turn. Every record was read, all roots were killed, and it was read again.

| | runs with a wrong record | worst of 100 samples or more, beyond `bias` |
|---|---|---|
| fitted | 5 of 11 | 0.53% |
| stays | 0 of 40 | 0.54% |

Those 40 runs had 1902 records. The 66 with a gap were all on agents that were killed or paused. In the simulator `inband-day` scores 1.60 before and after.

Under `crowd overload --only large-notices`, each start takes full nodes from about 30 older jobs. Listing what each had left cost the book 270 ms a start, and the leader saved
half as many. Those jobs now keep such nodes in the book, which brings it to under 1 ms.

## Rhythms on a sensor with no window

`ideal` reads an instant every 50 ms. A job that works for 55 ms in every 200, and one that works for 95, can give the same readings and the same flags for ever. Between 1.2 and 3.1 kW their energies
are 22% apart, so no rule is within 1% of both. Only a window, an energy counter or samples at uneven times would tell them apart, and the contract gives `ideal` none of those.
What the agent does know is its bound, and using it took away the part that the controller caused. These are the worst of five phases, for 32 nodes over 11 s in the simulator:

| works for | cap | all nodes share their instants: before, after | each has its own: before, after |
|---|---|---|---|
| 100 ms in 200 | does not bind | 0.2%, 0.2% | 0.1%, 0.0% |
| 70 in 200 | does not bind | 15.1%, 15.2% | 0.8%, 1.0% |
| 100 in 200 | binds | 5.8%, 3.3% | 4.4%, 1.8% |
| 70 in 200 | binds | 10.8%, 7.7% | 5.3%, 2.2% |
| 200 in 400 | binds | 3.4%, 2.1% | 2.2%, 0.9% |
| 100 in 207 | binds | 2.0%, 0.3% | 4.5%, 1.2% |

Taking a throttled reading before a lower one to want the highest setting gained about 0.2 points, and leans towards overcharging, so it was left out.

## Left out

- A leader that started from a snapshot knows nothing of jobs that had ended, and cannot ask for their last tallies. Other roots' records stand, with any gap.
- A node that is told of one job, and misses the start of another that shares it, charges the first for both until it hears. That overcharged in 3 of 150,000 runs of seeds,
  so an open tally stops at the node's last word of the leader. A start that is saved late passes that, so roots [also cut such a tally](what-seeds-showed.md#wrong-bills).
- A reading whose window holds a job's end is divided by time. Between neighbours that draw four times as much, that can pass 1% at exactly 100 samples.
- A pause is bridged by the readings on either side for up to 250 ms. It was 1 s, which could hide a whole dip. Less would show gaps on a host that is merely busy.

## Seven seeds in 200,000

At 45f7f3f, 7 of seeds 1 to 200,000 failed the check of bills, and one of the rare kind. They had seven causes.

| seed | wrong | cause | change |
|---|---|---|---|
| 33239, 126149 | a gap for good | Over eight jobs ended on one node. The leader always told the oldest eight, whose tallies waited for word of the ninth | Stays that found no room go first the next time |
| 75946 | a gap of 52 ms | A new agent closed a tally while its bounds were 410 ms wide | It counts again whenever it finds the clock anew |
| 35907 | 1.1% low | The setting rose just before the last reading, and the stretch that ended at that reading was taken to end half way to the next | A stretch knows which it ends at |
| 71759 | 2.3% high | Four lost readings were bridged across a step of 1.9 kW | A bridge that may be off by half a reading's energy is a gap |
| 1000000002235 | 1.8% low | A manager's clock stood for 250 ms, so its old times agreed with each other | Dates go back no faster than a clock can drift |
| 119050 | 1.1% low | The simulator's sensor applied a hold to its whole window, and the truth did not | A hold has a time |
| 121190 | 17% high | The job's period divides the `sample` of a sensor with no window, which read 2.8 kW for a mean of 2.3 | None: see below |

## What still misses

No rule can mend 121190, for the reason given under rhythms. The checker allows for steps of the demand, but looks five times between two readings, and those looks were in step too.
Counting every step would pass the seed by allowing nearly any bill for such a job, so the check stays as it is.
