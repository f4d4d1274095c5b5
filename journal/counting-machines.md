# Counting machines, not names

**Problem.** The ledger counted registered names, and guessed the rest. On 480 nodes under 1,000 kW, while `status` said "enforced":
80 removed nodes that paused for 20 s put it 95 kW over for good; old floors in devices, 30 kW; two machines under one name, 28 kW.
The simulator missed all three, because its checker excused a node that was outside the cluster and had one machine for each name.

**Decision.** A floor is reserved for every *machine* that may be running. A machine is an agent's hardware ID. One that has no lease
is a *stray*: removed, said to be off, unknown, or a second one under a name. These are one record with one rule: it is reserved when
it is heard, and freed only by `node off`. The checker now follows machines too. Once the roots have reserved one's floor they must go
on doing so, whatever else happens.

| Question | Options | Chosen |
|---|---|---|
| What frees a floor | A longer silence; the operator's word | The word. Any silence is a pause that somebody can make longer. |
| How `node off` knows that an agent is heard | Take the lease away and wait for announcements, which takes 6 to 10 s and hurts a node that was named by mistake; report each node's silence to the roots all the time; ask the managers for readings | Readings, only when asked. The leader writes what it heard into the entry, so replay and retries agree. |
| Who gets a shared name's lease | The newest machine; the first, for good; the first while it answers | The last. The newest would take the lease from a running job. The first for good would leave a replacement at its floor. |
| A new ID at the same address | A second machine; the same one | The same. IDs change at a boot, so a machine-wide reboot would otherwise double the floors. The lease is still waited out. |
| How far an agent is believed | Fully; up to a limit | A floor of 20 kW or twice the registered maximum, and 64 machines a name. One key could otherwise send every node to its floor. |

**Start-up.** Every agent's hardware must be committed before it is served. Simulated, with the roots' and managers' datagrams costed and
all agents starting within one second, the time from the first start until all have a grant:

| Queue of announcements | 9,600 nodes | 96,000 | 250,000 | Roster datagrams at 250,000 |
|---|---|---|---|---|
| In order of arrival, 4,096 an entry | 1.02 s | 1.11 s | 6.2 s | 478,000 |
| By enclave, 32 enclaves an entry | 1.02 s | 1.08 s | 2.0 s | 30,000 |

Each entry has the roster of every enclave that it touches sent again, and arrival order touches them all. The simulator does not cost
the entries themselves. They take 27 bytes a node, and `BenchmarkStartUp` applies all 250,000 in 0.36 s, or 6 ms an entry.

**What the seeds found.**

- A node that was switched on and removed at once had its kept floor reserved with no room for it.
- A second machine that rebooted while the lease was on its way to it was counted twice.
- A late announcement of an older description had the manager grant a floor under the device's minimum.
- A device whose range shares no setting with the registered one leaves a range of no width, which the manager divided by.
- A snapshot stored a stray's cause as it read at that moment, so replicas could come to differ in it. One seed in 200,000 showed that.
- Evening the managers' load restarted the wait for a dead node that was being switched off.

**Wrong guess.** A node whose machine was replaced was at first left vacant for the next announcement to fill. A twin could then take the
place and the reserve of the machine that had just been heard. The successor is now named when the handover begins.

**Silence that nobody listened to.** `node off` was accepted for running second machines just after an election, and the cap broke by
19 kW for 0.9 s: a new leader has heard nobody. A paused leader, a node just removed (its agent says nothing for 6 s), and a manager that is
new, paused or silent had the same hole. The request is now put off until a running agent would have been heard, which is 7 s of the
leader's running time. A node that answered as it left counts as heard for that long; waiting there too took 8 seeds in 30,000 past their 10 s for an answer. Holding it in the leader would outlast the API's 5 s for a commit, so clients are told to try again, as they do when it is busy.

**One lost datagram.** A machine with no grants announced itself every 4 s and counted as heard for 5, so one loss made it look silent.

| Option | Losses that a wrong answer needs | Cost |
|---|---|---|
| Remember announcements for 13 s; not built | 3 | `node off` is refused for 13 s after a power-down, and waits as long after an election |
| Announce every second; not built | 5 | Four times the load on the roots, just when every node is without a manager |
| **Probe the machines that are named** | 12 round trips, and the announcements | 1.3 s, and traffic only while somebody asks |

Probes add to the listening and do not replace it, since a firewall may pass nothing from roots to nodes. A machine that was never heard has no
address to probe. So an agent that has had no grant since its start announces itself every 1.5 s, which is three times in those 5 s. After a recovery the
leader listens for 20 s: 7 was wrong with no loss at all, as an old manager's node can stay quiet for 11.

Two seeds in 200,000 had a `node off` wait those 7 s and then 4.8 s more, because its enclave had just been moved and the successor had to wait out the dead node.
One move was for balance, which now waits while a request is being checked. The other was for witnesses without grants, whose manager was over its offer and so not allowed to give any.
In a third, two quick elections began the 7 s again. Agents announce themselves to every root, so followers now listen too.

**What is left.** A machine draws its floor from power-up until its first announcement is committed. Two machines with one ID, or
taking turns at one address and port, are one machine to the roots. `node off` on a running node that is paused or cut off is believed until it is heard.

## Details beyond the manual

`node off` takes a running machine for off only if it is paused or cut off: its manager must not hear it, and 12 probes and its announcements must all go unanswered or be lost (at least 3 announcements, if the roots have never had its address).

An agent announces its device's ID, range, timings and floor until it has a grant. The root commits that before any manager serves it. It
reserves the highest of the registered floor, the device's minimum and the floor in the device, grants within both ranges, and waits for
the slower timings.

The roots count one machine for each ID, and a manager serves only the agent that answers at the node's address on record. If a known ID turns up elsewhere, the leader
probes the recorded address, directly and through managers. The newcomer may be a copy, so it must take a new ID if its run overlapped another's or began at another IP address, or if the name already has twins.
A new ID at the same address is a reboot or a replacement. At another address it is a stray, which gets the
lease only if the first machine has been silent for 3 s. Either way the node first leaves its enclave, so the old lease is waited out.

Only `node off` frees a floor, and only if neither a manager nor the leader's 12 probes reach the agent. A root believes silence only after it
has run for 7 s. A device that draws above its grant is recorded in the log, and its whole range is set aside from the headroom, until 5 s of readings clear it or its node is switched off.

Until its agent is heard, a node counts at the floor that its device last had, unless `node set` has since given it a range wholly under that device's.

A higher floor is published only after its headroom has been reclaimed and reserved. After a lowering, the old floor stays reserved
until the node acknowledges the new one. Requests are checked against the higher of each node's reserved and requested floors.

Floors are reserved in the order of their requests. A floor, a cap or a reading waits for its own cuts and for earlier ones, but not for those of later requests,
so a ceiling that keeps falling holds none of them up. A lowering is called enforced only once it has room for the floors that were asked for before it.
