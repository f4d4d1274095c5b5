# A machine and its copy answered for each other

**Found by** independent tests of [the last fix for copies](copy-of-machine-cut-from-roots.md), by a model. Eight machines were cut off from the roots, and copied.

| Script | Under a cap of 140 kW that was called enforced |
|---|---|
| `twin-frees-others-floor` | The originals acknowledged a lower floor for the copies: 150.4 kW, for good |
| `twin-overdraw-unseen` | The originals ignored their grants, and their manager dropped their reports: 150.4 kW, for good |
| `twin-served-in-takeover` | A successor called only the copies, and gave the originals' watts away: 146.7 kW for 2 s |
| `twin-misreported` | `status` named the wrong machine, or the lease went to an ID that no agent had |

**Cause.** Two places decided which machine was the node. The leader listed one address, and the manager served whichever run it heard. What the manager knew
of the other machine reached the leader as a floor under an invented ID, so that machine could have neither a lease nor a record of overdraws. And no seed
drew a copy: the checker told machines apart by their IDs too.

**Fix.** One place decides, and every machine gets a real ID.

- A manager serves only the run that answers at the roster's address (`manager/copies.go`). It relays the leader's probes and their answers, and decides nothing by them.
- The leader checks any known ID at a new address by one table (`root/addresses.go`). A copy takes its own ID, even if only a manager can tell it to.

The manager's own check with three pings, the process number in messages, and all handling of agents of 0.2.0 went. No log entry changed, and agents of the last release need no change to be counted.

Designing this showed five more bugs of the kind. Each has a test in `verify/sim/copies_test.go`:

- A copy has its original's ID again whenever its agent restarts. If it had the lease, it then took over the original's record as a stray, since only nodes' IDs were probed.
- A restarted copy passed for its silent original at a new address.
- A copy that ran only while its original was paused was taken for a move, there and back, and its floor was freed.
- A copy that could only send never heard that it should take an ID, and was never counted. After 8 s the leader now counts it under that ID anyway.
- After a takeover nobody heard a twin that was cut off from the roots, so its overdraw went unseen.

**What each rule gains by itself.** Of 200 seeds that all draw a copy, with that one rule removed. Each removal also fails a test.

| Rule | Seeds that fail |
|---|---|
| None removed | 0 |
| A run that another has echoed is on a copy | 200 |
| The leader's probes also go through managers | 54 |
| A newcomer with no lease waits the node's lease out | 42 |
| Strays are probed through managers | 14 |
| A name with twins has no moves | 8 |
| A stray's ID is checked as a node's is | 4 |
| A new run echoes the last one | 0; it takes a longer pause than these seeds draw at that moment |
| The manager's three rules, one at a time | 0; they matter only once the leader has missed an original |

| Option that lost | Why; none was built |
|---|---|
| Give neither more than its floor while two answer | In two of the four scripts the harm is done while only one answers. And any copy would throttle a running job |
| Add overdraws and acknowledgements to the manager's `Copied` message | Two places would still decide, and the next test would find the next missing field |
| Take every new address for a new machine | Easiest to prove. But each change of address, and each election among roots on two networks, would reserve a second floor until an operator came |
| Keep each agent's run in the log | It would outlast a restart of all roots. But every restart of an agent would be a log entry, in a new format. All roots hear announcements, so their memory already outlasts an election |

**A wrong guess.** The wait for a silent original first ran on the leader's own clock. In one seed of 4,000 no manager followed the new leader for those 5 s,
so no probe could have arrived. The wait now counts only time in which managers are heard.

**Cost.** Two kinds of message, and two relayed probes a second for each stray, up to 800 strays a second. An agent that starts at a new IP address with no lease in its device stays at its floor for 5 s, not 0.3 s.
A twin whose agent restarts at another port or address may have one more floor reserved, until `node off --spare`.

**What was left,** and was [closed next](copy-passes-for-a-move.md). An original that answers nobody for those 5 s is taken to have moved, and is counted again when it is next heard. If it returns just as the record moves, its last lease stays in its manager's ledger, but a successor within those 3 s would not know of it. If its agent has restarted by then and the copy's is
silent, nothing shows that there are two. A copy that starts with a live lease in its device has those watts for up to 3 s.
